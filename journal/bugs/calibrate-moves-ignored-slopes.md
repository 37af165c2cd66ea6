# "Move values most at" ignored a changed slope

**Found by.** A model testing the commands as a user.

**How it showed.** A new slope moved one gauge's values by up to 24 microstrain, and three that moved by 1 were named.

**Cause.** Old and new baselines were compared only at the middle temperature.

**Fix.** They are compared at each gauge's coldest and warmest.

**Cost.** None.

**Test.** `test_a_changed_slope_counts_among_the_moves_of_a_new_baseline`.

**Attempts that failed.** None.
