# A late download just after an upgrade lets the next play records twice (open)

**Found by.** A model testing downloads.

**How it showed.** 0.4.0 played records 8 to 11, and this release the forgotten 4 to 7. A file of 9 to 14 was then played whole, unasked.

**Cause.** 0.4.0 kept no tally, and the first one does not keep the time of its bookmark.

**Fix.** None yet. The tally would have to keep that time, and the question say that earlier ones may have been played.

**Cost.** None.

**Test.** `test_times_that_an_earlier_release_played_are_asked_about_after_a_late_download` is expected to fail.

**Attempts that failed.** None was built.
