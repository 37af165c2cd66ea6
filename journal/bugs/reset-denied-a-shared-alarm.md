# `reset` denied an alarm that it had just listed

**Found by** a model working as an engineer.

**How it showed.** `oddspan reset` listed a drift alarm of four sensors, and said to name the sound sensors. Given those four, it said that none had an alarm that could be reset.

**Cause.** The command knew a sensor's name only for an outlier, or for a drift of one sensor.

**Fix.** Naming all the sensors of a shared alarm names that alarm. Naming only some is refused with the alarm's id. A station lists only 20 names, so beyond those the command says that the name will not do.

**Cost.** None.

**Test.** `test_a_shared_alarm_is_reset_by_naming_all_its_sensors_and_fewer_are_told_its_id`
