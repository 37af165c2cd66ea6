# Dated folders were missed behind a file without records

**Found by** a model testing the feed.

**How it showed.** A file was rotated into a dated folder, and the feed stopped while the next file had only its header. The records of two further rotations were never read.

**Cause.** Folders of other dates were searched only around a copy of what the feed had last read, and a header proves no copy.

**Fix.** If the file had no record, the search starts from the folders of its earlier copies.

**Cost.** One look through those folders after each rotation. A feed that has never seen a rotation has no such folder, and only warns.

**Test.** `test_dated_folders_are_searched_though_the_feed_left_a_file_without_records`.
