# A slow clock at the feed's start lost its backlog for good

**Found by** a model testing the feed.

**How it showed.** Rightly dated records stayed held as lying ahead, also after the clock was right.

**Cause.** Each retry went by the wrong time of the first reading.

**Fix.** A clock that is behind the spool's newest record dates nothing. When the clock is set while the feed runs, what came meanwhile is dated again.

**Cost.** A slow clock that is not behind the newest record, and is set only while the feed is stopped, still leaves such lines held.

**Test.** `test_a_backlog_is_not_lost_to_a_start_under_a_slow_clock`, `test_records_that_came_before_the_machine_s_clock_was_set_are_judged_then`.

**Attempts that failed.** None.
