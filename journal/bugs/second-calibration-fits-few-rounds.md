# A second calibration fits only a few rounds

**Found by.** A model testing the fixes to downloads and baselines.

**How it showed.** A revision in round 6 only retired a sensor. A second `calibrate` in place fitted six of 168 rounds, and its worst error
rose from 1.1 to 13.5. It did name the sensors that it had cut short.

**Cause.** The fix for replaced gauges compares the revision's table with the one that the first run has rewritten. That fix is kept, as the
old bug gave a wrong zero on a first run, and in silence.

**Fix.** The table that `calibrate` writes has a column `same_gauge`, with the baselines in `revisions/` that were each gauge's own before
the fit. A revision's table without baselines says nothing of the gauges.

**Cost.** One more column, on sites whose `revisions/` have baselines.

**Test.** `test_a_revision_that_only_retires_a_sensor_shortens_no_second_calibration` and
`test_every_calibration_in_place_knows_which_gauge_a_revision_has_replaced`.

**Attempts that failed.** None.
