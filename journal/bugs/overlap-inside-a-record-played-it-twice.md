# An overlap inside a record played it twice

**Found by.** A model testing the fixes to downloads and baselines.

**How it showed.** A long file's last record was stamped a second early, and the next download began five rows into it. It was judged twice,
which raised a false alarm.

**Cause.** The fix for a fast logger's overlap held the new file's first round against the time at which the last record was taken. That
round can hold the same record.

**Fix.** That part of the fix is undone. A file is only later if its first round is.

**Cost.** A download that truly begins later within that round got a question, until
[the readings' own times were compared](download-in-the-last-round-was-asked-about.md).

**Test.** `test_a_download_that_begins_inside_the_last_played_record_does_not_play_it_again`.

**Attempts that failed.** None.
