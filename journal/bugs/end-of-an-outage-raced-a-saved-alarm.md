# A test of the webhook failed now and then on the order of two deliveries

**Found by** the project's CI, in one of four whole runs.

**How it showed.** After an outage, the saved `raised` came before `saving_again`, and the test wanted the reverse.

**Cause.** The test was wrong. `saving_again` waits until the log has been told of the pages that went ahead, and a saved alarm waits only for its own event. Both go through threads, so either can be first. The manual promises no order between a saved delivery and one that goes ahead.

**Fix and cost.** The test still demands the same five deliveries, each saved or not as before, and that none displaces another. It allows the last two in either order. A second test forces the order that failed. To make the product keep one order, a page would have had to wait for a disk, or for up to a minute of a feed's replay, so that was not done. `harness/hiccups.py` holds up threads at random, and showed the failure in 4 of 16 runs.

**Tests.** `test_a_survivor_tells_that_it_cannot_save_and_sends_pending_alarms_without_displacing_saved_ones`, `test_a_saved_alarm_does_not_wait_until_the_log_is_told_what_went_ahead`.
