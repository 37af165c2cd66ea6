# A restored `ignore` dropped an added sensor's readings

**Found by** a model testing the feed.

**How it showed.** A spare column in `ignore` became a sensor, and a restore lost that revision. Six of its eight readings of 900 were never judged, and the status did not name it. So too for a retired sensor whose return was lost.

**Cause.** Lines were read by the restored site, which passes over its ignored and retired names.

**Fix.** A name that only a restore has put out of use is held like an unknown one. An `ignore` that first lists it after the restore still gives it up, and so does `--from`.

**Cost.** Its lines stay in the spool until then.

**Test.** `test_an_added_sensor_s_readings_wait_though_the_restored_site_ignores_it` and `test_a_lost_sensor_is_given_up_as_the_status_says`.
