# A mended gauge that is put back alarms if others have failed

**Found by** a model testing the stations.

**How it shows.** A gauge is retired in alarm, mended and put back. More than k others fail alike. It alarms until a reset.
If its channel has no threshold, that happens [once there is one](put-back-without-a-threshold.md).

**Cause.** Its home is unknown, and the failed ones make a second crowd, so no only crowd stands in for it.

**Test.** `test_a_mended_gauge_that_is_put_back_raises_no_alarm_though_others_have_failed`, in `tests/alarms/test_many_revisions.py`, is expected to fail.

**Attempts that failed.** None was made. To pass every gauge that is put back without a threshold would again lose a slack hanger's alarm.

**Closed** by [the latch](../latched-alarms.md). No rule guesses a sensor's home any more: an unlisted alarm stays active, shows its values, and awaits a reset.
