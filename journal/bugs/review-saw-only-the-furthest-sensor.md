# The review of a limit alarm saw only its furthest sensor

**Found by.** A model testing the dashboard.

**How it showed.** A slack hanger got a new zero. Another in the same alarm had been struck, and was back. The alarm had no mark, and was chosen for the reset.

**Cause.** The mark went by the alarm's values, which are those of one sensor.

**Fix.** An alarm of several sensors is marked if any of them has got a new baseline since it rose, or if one of its limits has changed.

**Cost.** The dialog reads the revisions first. It also marks such an alarm for a change that is too small to hide anything.

**Test.** `test_a_limit_alarm_is_marked_if_a_revision_may_hide_another_sensor_than_its_furthest`.

**Attempts that failed.** None.
