# `calibrate` wrote the zero of a replacement for the gauge that it replaced

**Found by.** A model testing the commands as a user.

**How it showed.** A gauge was replaced in round 20 of 60, with its new zero in `revisions/20`. `calibrate` wrote that zero into the site's
own table too, and the sound old gauge raised an alarm.

**Cause.** It fitted the longest spell, and wrote the table of the first.

**Fix.** It fits the rounds before a revision first changes the sensor's baseline or unit.

**Cost.** To fit the replacement, its revision's table must be made the site's own, and its rounds named as the sound period.

**Test.** `test_a_gauge_that_a_revision_replaces_is_fitted_to_its_own_readings`. One of its cases had demanded the wrong zero.
