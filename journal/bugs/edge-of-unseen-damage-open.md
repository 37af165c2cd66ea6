# A hanger at the edge of unseen damage takes that for its home (open)

**Found by** the seeded property test, in 1 of 1,400 seeds of `UnseenSite`.

**How it showed.** Seven hangers failed alike at once. Noise listed the outermost until it alarmed, and its alarm cleared when it fell back among the others.

**Cause.** A sensor that creeps out of a crowd takes that crowd for its home.

**Fix and cost.** None yet. The census shows that some crowd is new, but not which. Distrusting them all would keep every flickering gauge of such a channel in alarm.

**Test.** `test_one_of_many_that_failed_unseen_keeps_the_alarm_that_noise_at_their_edge_raises` in `tests/alarms/test_proof.py`. It is expected to fail.

**Attempts that failed.** None.
