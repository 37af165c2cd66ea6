# A second calibration fits only a few rounds (open)

**Found by.** A model testing the fixes to downloads and baselines.

**How it showed.** A revision in round 6 only retired a sensor. A second `calibrate` in place fitted six of 168 rounds, and its worst error
rose from 1.1 to 13.5. It did name the sensors that it had cut short.

**Cause.** The fix for replaced gauges compares the revision's table with the one that the first run has rewritten. That fix is kept, as the
old bug gave a wrong zero on a first run, and in silence.

**Fix.** None yet.

**Cost.** None.

**Test.** `test_a_revision_that_only_retires_a_sensor_shortens_no_second_calibration` is expected to fail.

**Attempts that failed.** None has been made.
