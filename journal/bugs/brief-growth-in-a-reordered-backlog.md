# Brief growth within a reordered backlog did not rise

**Found by** [the seeded records](../late-alarms.md), in 4 of 2,000 seeds.

**How it showed.** The sensor had an alarm, and that had paged. But a few listings in a backlog that came reversed or shuffled showed much more, and no rise showed as much.

**Cause.** Growth counted from whichever listing had paged, and that depended on the order of arrival.

**Fix.** A sensor's listings are [read again in the order of their times](../growth-in-order.md).

**Attempts that failed.** Moving the start of growth after each late verdict, around the listings that had paged. That left 1 of 2,000 seeds, in which the alarm had risen at 1,394 behind a late logger
and at 1,392 in time. With damage that swings between two values, and no excuse for a rise that showed less, it failed 8 of 320.

**Test.** `test_brief_growth_within_a_reordered_backlog_rises_as_it_would_have_in_time`, `test_growth_that_would_only_just_have_risen_in_time_rises_behind_a_late_logger` and the test after that.
