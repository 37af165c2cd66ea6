# The report called a live outlier "no longer listed"

**Found by.** A model testing the report.

**How it showed.** A hanger recovered, and then lay at 20 times the threshold in 139 of the last 140 rounds. The report advised a reset, and
ranked it below one at 1.2 times.

**Cause.** The event that had once made the alarm resettable still counted after later listings.

**Fix.** A period that reaches the present goes by the alarm's own `resettable`. For an earlier period, the event counts only if no listing
followed it.

**Cost.** In an earlier period, an alarm that has become resettable a second time is shown as merely active.

**Test.** `test_an_outlier_that_came_back_after_it_was_resettable_is_not_said_to_await_a_reset`.

**Attempts that failed.** None.
