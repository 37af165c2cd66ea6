# Records stayed held if a slow clock was set while the feed was stopped

**Found by** the model that fixed [a like case](slow-clock-lost-the-feeds-backlog.md).

**How it showed.** The feed's machine was over five minutes slow, but not behind the newest record that the feed had. Rightly dated records were held as lying ahead.
The clock was then set while the feed was stopped, and they stayed held.

**Cause.** Only the running process knew how far the clock had been set. After a start, that looked like time that had passed, and a time that lay ahead must not come true by waiting.

**Fix.** Each piece keeps the machine's boot and uptime at which it came, and is dated anew from those. This replaces the span of times in the process's memory,
which also moved earlier pieces if a clock was set back and then forward.
At first a clock that was wrongly set forward then made held times come true. So each station's reply has its own time, and a step counts only as far as that agrees.
The spool also keeps when each boot was by the station's clock, and dates an earlier boot's pieces by that once the two clocks agree.

**Still open.** No uptime spans a reboot, which matters if the feed had heard no station with a right clock. A clock that was an hour slow and is right after an instant reboot shows the machine just what a right clock does that is off for an hour,
while a logger that was an hour fast is corrected. The first needs its records judged, and the second needs them held. Only another machine's clock could decide, and under `up` there is none.
`test_records_that_a_slow_clock_held_are_judged_though_a_reboot_sets_it` is expected to fail.

**Cost.** About 45 bytes for each piece in the spool, and a field on the wire.

**Tests.** `test_a_station_s_right_clock_frees_what_a_slow_one_held_before_a_reboot`, `test_records_that_a_slow_clock_held_are_judged_though_it_is_set_while_the_feed_is_stopped`, `test_a_clock_that_is_set_back_and_forth_makes_no_time_come_true`.
