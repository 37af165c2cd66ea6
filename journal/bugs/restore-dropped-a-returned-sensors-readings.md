# A restore that lost a sensor's return dropped its readings

**Found by** the model that fixed the feed, by reading.

**How it showed.** A sensor was retired before the backup, and added again after it. Its readings since were never judged again, and nothing warned.

**Cause.** Only sensors that no revision had ever had counted as lost.

**Fix.** So do those that a lost revision had in use.

**Cost.** None.

**Test.** `test_readings_wait_for_their_sensor_s_return_that_a_restore_has_lost`.
