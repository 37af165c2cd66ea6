# `calibrate` missed a gauge that had never moved

**Found by.** A model testing the commands as a user.

**How it showed.** One gauge gave one value 2,880 times amid lorries, and was not named. No `stuck` alarm rises for a gauge that never
moved.

**Cause.** Whether its twins had moved went by their hourly medians, which leave out noise and lorries.

**Fix.** From a file it goes by each gauge's least and greatest reading.

**Cost.** Lines that sensors have learned still have only their medians to go by.

**Test.** `test_a_gauge_that_never_moved_is_named_though_only_lorries_move_its_twins`.

**Attempts that failed.** None.
