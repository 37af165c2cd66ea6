# Nobody was paged when a restore had lost the fed channels

**Found by.** A model testing the operator's tools.

**How it showed.** After a restore from a backup that was older than the fed side, the feed judged nothing, and no station paged `not_saving`.

**Cause.** A station looked at the feed's standstill only if its own log had a fed channel.

**Fix.** It passes on the standstill of any feed that is connected.

**Cost.** None.

**Test.** `test_a_feeds_standstill_is_told_though_the_log_has_no_fed_channel`.

**Attempts that failed.** None.
