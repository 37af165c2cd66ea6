# Rounds that a live overload had passed over held up the alarms

**Found by** a model testing a feed's backlogs.

**How it showed.** A live overload paged ahead of four days of eight gauges. The list of alarms then answered 503 for 81 s after all was saved, so nobody could acknowledge it.

**Cause.** Each of those rounds became a late verdict. For one on an instant that it knew nothing of, the judge searched the log for a round, in case an earlier release had judged that.

**Fix.** It searches only before the first round that it has taken itself, and never if that was round 0. The list then answered after 4 s, and the station took 26 s of CPU time in place of 81.

**Cost.** None. After an upgrade, a backlog from before it is still searched for.

**Test.** `test_late_verdicts_on_rounds_that_were_passed_over_do_not_search_the_log`.
