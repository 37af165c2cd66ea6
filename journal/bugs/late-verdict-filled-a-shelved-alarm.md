# A late verdict put a waiting sensor into a shelved alarm

**Found by** a model testing the paging.

**How it showed.** The sensor joined with `shelved` true, and paged nobody.

**Cause.** The late path lacked the step that frees waiting sensors.

**Fix.** Rounds and late verdicts share [one count](../late-alarms.md).

**Test.** `test_a_late_verdict_puts_no_waiting_sensor_into_a_shelved_alarm`.
