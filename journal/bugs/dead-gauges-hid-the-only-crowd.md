# Dead gauges kept a mended gauge's alarm standing

**Found by** a model testing the new alarm rules.

**How it showed.** With more than k gauges dead from the start, a mended gauge in a channel of one crowd had no known home.

**Cause.** The missing might have been a second crowd, however long they stayed away.

**Fix and cost.** Up to a tenth of a channel counts as dead after 60 rounds. If one returns, the channel is surveyed again. Such an alarm
clears up to 120 rounds late.

**Test.** `test_gauges_that_stay_dead_keep_no_alarm_of_a_lone_crowd_from_clearing` in `tests/alarms/test_proof.py`.

**Attempts that failed.** None.
