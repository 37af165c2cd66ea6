# The alarm of a late absence was listed without its sensors

**Found by** a model comparing the tests with those of 0.4.0.

**How it showed.** `/api/alarms` gave a new `unreached` alarm no sensors until the next round.

**Cause.** The list leaves out sensors that are back, and later rounds had heard these before their alarm rose. The test had been changed to read the events.

**Fix.** No sensor counts as back in the round of its alarm. It costs nothing.

**Test.** `test_a_late_absence_gets_its_own_id_for_the_sensors_that_have_no_alarm` reads the list again.
