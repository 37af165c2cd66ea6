# A test of the webhook failed now and then on the order of two deliveries

**Found by** the project's CI, in one of four whole runs.

**How it showed.** After an outage, the saved `raised` came before `saving_again`, and the test wanted the reverse.

**Cause.** The test was wrong. `saving_again` waits until the log has been told of the pages that went ahead, and a saved alarm waits only for its own event. Both go through threads, so either can be first. The manual promises no order between a saved delivery and one that goes ahead.

**Fix and cost.** The test still demands the same five deliveries, each saved or not as before, and that none displaces another. It allows the last two in either order. A second test forces the order that failed. To make the product keep one order, a page would have had to wait for a disk, or for up to a minute of a feed's replay, so that was not done. `harness/hiccups.py` holds up threads at random, and showed the failure in 4 of 16 runs.

**The same mistake elsewhere.** About 3,700 tests of threads and processes ran once under that plugin on a loaded machine, and the 450 on paging four times more. Four more failed, all with stations whose patience is cut to a tenth of a second:

- One took a station for fit at an instant, though a pause of its index makes it unfit for a moment. It now waits for that state.
- One allowed no repeat of a delivery, though a second station may stand in. A repeat must now be the very same delivery.
- One let a lone station revive an alert, and never let the pair look again.
- One waited for an acknowledgement to succeed while the alarm was open. By the code, a saved action still gets a 503 if its answer's list waits too long. That did not recur in 440 runs, so the cause is not proved. The test now waits for the page apart from the action, so that a missed page would show as such.

**Tests.** `test_a_survivor_tells_that_it_cannot_save_and_sends_pending_alarms_without_displacing_saved_ones`, `test_a_saved_alarm_does_not_wait_until_the_log_is_told_what_went_ahead`.
