# A retirement left a warning that blamed a restore

**Found by** a model testing the feed. [An earlier fix](a-retirement-drops-readings-that-wait-for-a-lost-zero.md) had caused it.

**How it showed.** A sensor's fed file had the wrong unit, and the operator retired the sensor. The status then said for good that a restore had lost its baseline, channel or range. There had been no restore.

**Cause.** The feed did not note why a reading waits, and had one text for both causes.

**Fix.** It notes which readings a restore holds up. The others ask only for a channel of their unit, and only while their sensor is in use. They stay in the spool, and are judged if the sensor comes back in such a channel.

**Cost.** None.

**Test.** `test_retiring_a_sensor_in_a_wrong_unit_ends_its_warning_and_loses_no_reading`.
