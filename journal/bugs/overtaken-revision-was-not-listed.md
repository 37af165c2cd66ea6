# A revision that the next overtook was in no report or export

**Found by.** A model testing the reports.

**How it showed.** Of two revisions within one round, the first changed a threshold and ended an alarm, and was listed nowhere.

**Cause.** Only revisions with a round of their own were kept, though each states its changes from the one before.

**Fix.** It is listed with the round and time of the one with which it came into force.

**Test.** `test_a_revision_that_the_next_overtook_is_listed_with_it` in `tests/web/test_report_truth.py`.
