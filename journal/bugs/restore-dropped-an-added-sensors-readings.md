# A restore lost the readings of a sensor that was added after the backup

**Found by** a model testing restores.

**How it showed.** The lost revision was saved again ten seconds after the restore. None of the sensor's 11 outlying readings came back, nor did its alarm.

**Cause.** The feed judged the lost rounds at once, under the restored roster. A later revision had only held lines read again, and these had been read already.

**Fix.** A round that closes with readings of sensors that its site lacks is noted, and the status names them. A revision that adds any of them opens it again.

**Cost.** A table in `feed.sqlite`. The readings wait only for as long as that file keeps their rounds.

**Test.** `test_readings_of_a_sensor_that_a_restore_lost_are_judged_once_it_is_added_again`.
