# "Flagged" counted a sensor once for each list, and History hid absences within a run

**Found by.** A model testing the dashboard in a browser.

**How it showed.** It said 19 for 13 sensors. History showed "Outlier 0–290" across rounds in which the sensor was unreached.

**Cause.** The lists' sizes were added. A run goes on through rounds that cannot tell, and its row did not say so.

**Fix.** Each sensor counts once. A run's row says in how many of its rounds the sensor was absent.

**Cost.** None.

**Test.** `test_a_sensor_in_several_lists_is_flagged_once` and `test_a_refused_round_does_not_make_an_old_outlier_look_young`.

**Attempts that failed.** None.
