# The checks for drift forgot a reset once its alarm had left memory

**Found by.** A model reading the code, while it made more alarms leave memory.

**How it showed.** A sensor's past begins after its last reset. The checks ask the index for those resets, and it looked only in memory. So a week and 4,096 events later, a sensor was held against its old past again.

**Cause.** Closed drift alarms were filed like any others.

**Fix.** They stay in memory. There is at most one a day for each side.

**Test.** `test_the_checks_still_know_of_a_reset_once_old_alarms_have_left_memory`.
