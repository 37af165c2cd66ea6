# Without watching, no alarm cleared

**Found by** a model testing the alarms.

**How it showed.** With `watched_sensors = 0`, a gauge that was well for 180 rounds stayed in alarm.

**Cause.** Values that came by name were taken for a sign that its own would come.

**Fix and cost.** The setting is read. The `classic` baseline had the same fault, and now saves only the values of its lists.

**Test.** `test_without_watching_the_verdict_clears_though_other_values_come_by_name` in `tests/alarms/test_proof.py`.

**Attempts that failed.** None.
