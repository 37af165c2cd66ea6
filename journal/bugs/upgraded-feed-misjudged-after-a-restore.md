# After an upgrade and a restore, a replaced gauge got its old zero

**Found by** a model testing the operator's tools.

**How it showed.** The rounds of a revision that 0.4.0 had saved were judged again under the one before, and a sound gauge paged.

**Cause.** The spool kept the baselines only of the eras that it knew at its start, and learnt the others from the log afterwards.

**Fix.** It keeps them as it learns them.

**Cost.** None.

**Test.** `test_a_restore_finds_the_zeros_of_the_revision_intervals_that_a_spool_has_learnt_from_the_log`.
