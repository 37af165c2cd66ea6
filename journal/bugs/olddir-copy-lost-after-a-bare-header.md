# A copy in another folder was lost if the feed had seen only its header

**Found by** a model that tried to break the feed's redesign.

**How it showed.** Six records were never judged, with no warning.

**Cause.** A header proves nothing, so only the file's own folder was searched.

**Fix.** The folders of earlier copies are searched too. It has no known cost, and no attempt failed.

**Test.** `test_a_copy_is_found_in_the_folder_of_earlier_ones_though_only_its_head_was_seen`.
