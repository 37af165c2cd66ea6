# The report called a late logger's sensor back within its limit

**Found by.** A model testing the clients.

**How it showed.** A logger delivered 8 s late, and its hanger read beyond `high_high` up to its last record. The report said “They are all
back”. It also said that a station had made the late verdicts while apart from the others.

**Cause.** What a sensor last read was taken from rounds alone.

**Fix.** Rounds and late verdicts are taken together, in the order of their times. Of those on one moment, the fullest comes last.

**Cost.** None.

**Test.** `test_a_late_loggers_last_reading_says_whether_it_is_back`.

**Attempts that failed.** None.
