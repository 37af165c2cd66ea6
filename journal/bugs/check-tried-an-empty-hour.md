# `check` predicted the radio's bytes from an hour in which a logger was absent

**Found by.** A model testing the commands as a user.

**How it showed.** Two thirds of the sensors had no readings in the first hour. `check` gave 90% of raw and blamed a shallow mesh, where a
run took 12%.

**Cause.** The trial played the first rounds. Every sensor sends in them, but raw collection counts only readings.

**Fix.** The trial begins at the first of 40 evenly spread places at which the mesh has nearly as many readings as at any.

**Cost.** It reads those 40 stretches first.

**Test.** `test_a_logger_that_begins_late_does_not_make_the_mesh_look_dear`.

**Attempts that failed.** None.
