# A retirement drops readings that wait for a lost zero

This bug is open.

**Found by** a model checking changed tests.

**How it showed.** A restore lost a sensor's new zero, so its fed readings waited. A revision then retired the sensor. The warning ended, and the readings were not judged even when the sensor came back with that zero.

**Cause.** The feed keeps readings waiting only for sensors that are in use, or whose addition was lost.

**Fix.** None has been tried.

**Test.** `test_readings_that_wait_for_a_lost_zero_outlast_their_sensor_s_retirement`. `Trial._is_due` in `harness/feed_trials.py` excuses such readings, and must stop that once this is fixed. The seeds 3200035 and 3200835 rely on it.
