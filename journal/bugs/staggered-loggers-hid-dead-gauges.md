# A slow logger's dead gauges never raised `no_reading`

**Found by** a model testing the paging.

**How it showed.** Three loggers recorded by turns, and one's gauges missed 31 readings without an alarm.

**Cause.** The round in which they were due had no other reading, and such rounds did not count.

**Fix.** A sensor with `due_seconds` goes by its own pace alone.

**Test.** `test_a_slow_loggers_dead_gauges_alarm_though_no_other_sensor_is_read_when_they_are_due`.
