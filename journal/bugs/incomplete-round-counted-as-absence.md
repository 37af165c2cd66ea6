# An incomplete round lengthened an absence

**Found by** a model testing the dashboard.

**How it showed.** A sensor's history went on counting it as absent through an `incomplete` round that had heard it.

**Cause.** Such a round cannot show that a sensor is no outlier, and the same rule was used for absences.

**Fix and cost.** Any round that does not list a sensor as absent ends its run of absence. Alarms still need an exact round.

**Test.** `test_an_incomplete_round_that_heard_a_sensor_ends_its_absence` in `tests/alarms/test_proof.py`.

**Attempts that failed.** None.
