# A bulk reset ended a hanger that had just failed anew

**Found by** a model testing the new rule for `back`.

**How it showed.** Its last four hourly readings were 12 d off, among others that had failed alike, and it counted as `back`.

**Cause.** Only the median of the last nine values counted.

**Fix and cost.** A last value that lies a threshold from those makes it `not back`. A lorry of that size so holds a reset up for one reading.

**Test.** `test_a_mended_sensor_that_has_just_failed_anew_with_others_is_not_back`.
