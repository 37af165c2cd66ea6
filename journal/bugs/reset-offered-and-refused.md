# The dashboard offered a reset that was always refused

**Found by** a model testing the fix for [a reset without a value](reset-cleared-without-a-value.md), with which it came.

**How it showed.** An alarm that awaited its value was shown as hidden, with a button. The refusal said that it was not hidden.

**Cause.** The page took any `reason` for leave to reset, and the station had one message for all refusals.

**Fix and cost.** An alarm says whether it is `resettable`, by the rule that judges the request. The refusal names its cause. There is no cost.

**Test.** `test_an_alarm_that_awaits_its_value_offers_no_reset_and_its_refusal_says_why`, in `tests/web/test_dashboard_truth.py`.

**Attempts that failed.** None.
