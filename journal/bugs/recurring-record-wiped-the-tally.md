# A recurring record in a late download wiped the tally

**Found by.** A model testing downloads.

**How it showed.** A forgotten download had one record with the last played values. The download after it played three records twice, unasked.

**Cause.** Such a record puts the times in doubt, so the earlier files were dropped from the tally, though the operator had said that all records were new.

**Fix.** The tally is kept when a file in the same zone is played from its first record.

**Cost.** After a file is played again under earlier times, the next may get a needless question.

**Test.** `test_a_record_that_recurs_in_a_late_download_does_not_let_the_next_play_twice`.

**Attempts that failed.** None.
