# A division by zero stopped the alarms of every station

**Found by** a model testing the fix for [two possible homes](old-damage-taken-for-home.md), with which it came.

**How it showed.** A load on a watched gauge swayed for a round, a revision raised the threshold, and the gauge was listed at once. From that round on no station could work out its alarms.

**Cause.** Its last leap had only been back, and so had the size 0. The neighbours' moves were divided by that. The check that kept such leaps out went by the new threshold, and the anchor by the old.

**Fix and cost.** A leap of no size shows no load. There is no cost.

**Test.** `test_a_gauge_may_be_listed_under_a_higher_threshold_just_after_a_load_has_swayed`, in `tests/alarms/test_proof.py`.

**Attempts that failed.** None.
