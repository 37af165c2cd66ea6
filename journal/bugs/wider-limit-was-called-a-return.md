# The report called a sensor back that had never moved

**Found by.** A model testing the clients.

**How it showed.** A sensor read 90 to the end, and a revision raised `high` from 50 to 500. The report said "They are all back".

**Cause.** The sentence did not ask which limits the sensors were within.

**Fix.** If the limits are not those under which the alarm last rose, it says that they are within the revised limits.

**Cost.** None.

**Test.** `test_a_wider_limit_brings_no_sensor_back`.

**Attempts that failed.** None.
