# `tune` and `calibrate` ignored `revisions/`

**Found by.** A model testing the commands as a user.

**How it showed.** A gauge was replaced in round 200, and got its zero by revision. `tune` said that it flags that gauge, and a backtest
raised no alarm. `calibrate` fitted one line through both gauges.

**Cause.** Both read all rounds under the first revision.

**Fix.** `tune` reads each round under the revision in force. `calibrate` fits a gauge to its longest spell under one baseline.

**Cost.** None.

**Test.** `test_a_replaced_gauge_is_judged_by_its_revised_zero` and `test_a_gauge_that_a_revision_replaces_is_fitted_to_its_own_readings`.

**Attempts that failed.** `calibrate` at first used only the rounds before a gauge's first revision, in silence. A model testing the fix gave
all gauges zeros in round 3, and got slopes of 0 from three rounds. It now uses the longest spell, and names it.
