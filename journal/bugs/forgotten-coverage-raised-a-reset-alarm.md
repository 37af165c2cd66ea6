# With many dead gauges, a backlog paged a strike that had been reset

**Found by** a model testing the paging on running clusters.

**How it showed.** Of 1,000 gauges 400 were dead, and one flickered. One logger's backlog of 40 rounds paged another logger's strike a second time.

**Cause.** Each change of coverage stored all the dead gauges anew, so 20 rounds filled the chronology. It forgot the oldest, whose listings then counted as new.

**Fix.** Each sensor keeps the instants of the listings that have made its spells, so no other sensor's gaps can push them out. A late listing at one of those is a repeat.
The chronology still knows which instants have had verdicts. Before it forgets a span, it tries to join two into what both cover.

**Cost.** Up to 64 ranges for each sensor and condition that has had a spell in the last five weeks.

**Attempts that failed.** Joining spans was at first the whole fix. It saves nothing where other sensors are missing in each round.

**Test.** `test_a_backlog_raises_no_reset_alarm_though_many_gauges_are_dead_and_one_flickers` and `test_a_backlog_raises_no_reset_alarm_though_hundreds_of_gauges_flicker`.
