# The tally missed a revision once the file was touched

**Found by.** A model testing downloads.

**How it showed.** The readings file was rewritten while it played, and then `range` was narrowed. A download that mended the five values outside it was passed over unasked.

**Cause.** So as not to read a changed file, the tally heard of no further revision.

**Fix.** It takes the revision's terms, and applies them to the copy that was made before the change.

**Cost.** None.

**Test.** `test_a_range_that_is_narrowed_after_the_file_was_touched_is_tallied`.

**Still open.** It still misses revisions from one that also changes the sensors, as those would have the changed file read anew.
