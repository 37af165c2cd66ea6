# An hour's median was only that of its last minutes

**Found by.** A model testing the mesh.

**How it showed.** A revision that only opened a period of learning reached a sensor in round 106, just before a jam. The first hour's
median was served as 400, where it was 1. A reboot did the same.

**Cause.** The median began at the last boot or version, however late in the hour that was.

**Fix.** It is of the readings under the version of the hour's middle, by which it is also dated. With under half an hour of those, it is
lacking, and says why.

**Cost.** A simulated sensor that goes on from a checkpoint of 0.4.0 labels that flash's medians by the new rule too. One whose calibration
changed late in its hour is then served under the earlier one, for up to a week.

**Test.** `test_a_median_is_of_most_of_its_hour_or_is_lacking` and `test_the_minutes_after_a_reboot_are_not_their_hours_median`.

**Attempts that failed.** Calling every late fragment lacking was honest, but threw away an hour that the sensor held whole.
