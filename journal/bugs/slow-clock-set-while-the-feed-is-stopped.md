# Open: records stay held if a slow clock is set while the feed is stopped

**Found by** the model that fixed [a like case](slow-clock-lost-the-feeds-backlog.md).

**How it shows.** The feed's machine is over five minutes slow, but not behind the newest record that the feed has. Rightly dated records are held as lying ahead.
If the clock is then set while the feed is stopped, they stay held, with that cause in the status.

**Cause.** After a start, the feed cannot tell a clock that has been set from time that has passed, and a time that lay ahead must not come true by waiting.

**Why it is open.** The stations' clocks could decide, but under `up` they are the same clock. That was not built.

**Test.** `test_records_that_a_slow_clock_held_are_judged_though_it_is_set_while_the_feed_is_stopped` is expected to fail.
