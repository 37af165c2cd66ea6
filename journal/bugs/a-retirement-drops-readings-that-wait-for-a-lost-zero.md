# A retirement drops readings that wait for a lost zero

**Found by** a model checking changed tests.

**How it showed.** A restore lost a sensor's new zero, so its fed readings waited. A revision then retired the sensor. The warning ended, and the readings were not judged even when the sensor came back with that zero.

**Cause.** The feed kept readings waiting only for sensors that the latest revision had in use, or whose addition was lost.

**Fix.** A reading waits if its sensor was in use in its round or since, if only by a lost revision. The status names the retired sensors whose readings wait. Each revision reopens their rounds, so a zero counts even if the next revision retires its sensor.

**Cost.** The warning stays until the sensor has been back with the lost zero, or `--from` gives the readings up.

**Test.** `test_readings_that_wait_for_a_lost_zero_outlast_their_sensor_s_retirement`. `test_a_lost_zero_frees_its_readings_though_the_next_revision_retires_the_sensor`. The trials with the seeds 3200035 and 3200835. In that with seed 600059, a restore loses the retirement itself. The readings from after that retirement are not due.
