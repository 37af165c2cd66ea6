# A revised `drift` moved an alarm's doubling

**Found by** a model testing the new rule for drift.

**How it showed.** After `drift` was raised, a fourfold growth paged nobody. After it was lowered, a sensor that stood still paged again.

**Cause.** The mark was kept in multiples of the old setting, and multiplied by the new.

**Fix and cost.** It is kept in the channel's unit. Sensors beyond an alarm's furthest 200 have no figures, and still go by a multiple.

**Test.** `test_a_doubling_goes_by_the_distance_that_paged_whatever_drift_has_become`.
