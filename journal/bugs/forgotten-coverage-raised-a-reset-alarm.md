# With many dead gauges, a backlog paged a strike that had been reset

**Found by** a model testing the paging on running clusters.

**How it showed.** Of 1,000 gauges 400 were dead, and one flickered. One logger's backlog of 40 rounds paged another logger's strike a second time.

**Cause.** Each change of coverage stored all the dead gauges anew, so 20 rounds filled the chronology. It forgot the oldest, whose listings then counted as new.

**Fix.** It first joins two spans into what both cover, choosing those that are shortest for their age. That never claims a reading that no verdict had.

**Cost.** One such attempt for each verdict while the chronology is full. Where other sensors are missing in each round, joining saves nothing, and the oldest is forgotten as before. That can repeat a page, but loses none.
`test_a_backlog_raises_no_reset_alarm_though_hundreds_of_gauges_flicker` is expected to fail.

**Test.** `test_a_backlog_raises_no_reset_alarm_though_many_gauges_are_dead_and_one_flickers`.
