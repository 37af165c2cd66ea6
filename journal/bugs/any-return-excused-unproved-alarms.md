# With k dead gauges, any returning sensor cleared five slack hangers

**Found by** a model testing the new alarm rules.

**How it showed.** Six gauges never read. A healthy one missed the round before a sixth hanger failed, and the five alarms cleared.

**Cause.** Dead gauges keep every listing unproved, and any return excused an unproved listing, whatever the sensor read.

**Fix and cost.** The returns must make up its k neighbours. One with no saved value counts only if a sound crowd lies there. Outside such a crowd, one of
them must have gone missing just as it was first listed. A small crowd
whose returning member's value is not saved waits for it, or for a reset.

**Test.** `test_a_sensor_that_returns_elsewhere_excuses_no_hanger_though_dead_gauges_leave_it_unproved` in `tests/alarms/test_proof.py`.

**Attempts that failed.** Counting the returns alone failed 1 of 1,500 seeds, in which the sixth hanger went missing and came back slack.
