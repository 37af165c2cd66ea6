# A second failure of under 4 d paged nobody until a reset

**Found by** a model reading the project's own stated limits.

**How it showed.** An acknowledged alarm stood while its mended sensor failed again.

**Cause.** A relapse had to be far out.

**Fix.** Any new spell raises it again.

**Cost.** A gauge that flickers pages again after each acknowledgement.

**Test.** `test_an_acknowledged_alarm_that_was_not_reset_rises_when_its_sensor_fails_again`.
