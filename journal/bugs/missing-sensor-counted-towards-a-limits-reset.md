# Rounds that lacked a struck sensor made its limit alarm resettable

**Found by** a model testing the cluster under load.

**How it showed.** A sensor passed `high_high`, read within the limits once, and was then unreached. Ten rounds later its alarm could be reset, as another of its sensors was sound.

**Cause.** The alarm had one count for all its sensors, and a round counted if it covered any of them.

**Fix.** The alarm also waits until each sensor's own spell has ended, which takes `off_rounds` of that sensor's readings.

**Cost.** If such a sensor is lost for good, it must be retired before the alarm can be reset, as one that is alone in its alarm must.

**Test.** `test_rounds_that_lack_one_of_an_alarms_sensors_do_not_count_for_its_recovery`. An older test took a sensor for back after one reading, against the manual. It now gives it ten.
