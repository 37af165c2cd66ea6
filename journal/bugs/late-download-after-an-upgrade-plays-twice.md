# A late download just after an upgrade let the next play records twice

**Found by.** A model testing downloads.

**How it showed.** 0.4.0 played records 8 to 11, and this release the forgotten 4 to 7. A file of 9 to 14 was then played whole, unasked.

**Cause.** 0.4.0 kept no tally, and the first one did not keep the time of its bookmark.

**Fix.** The first tally keeps that time. While the log is behind it, records up to it are asked about, as ones that may have been played.

**Cost.** Each further forgotten download from before that time gets the question too.

**Test.** `test_times_that_an_earlier_release_played_are_asked_about_after_a_late_download`.

**Attempts that failed.** None.
