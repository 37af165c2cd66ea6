# A blow that rang down hid an outlier's growth

**Found by** a model testing the alarms.

**How it showed.** Distances of 80, 80 and 5,000 raised an alarm, and fell back to 80 in four rounds. A later 1,400 paged nobody. Nor did a fast move towards other members.

**Cause.** A spike's mark was lowered only once, while the blow still rang. And a move still had to match the spike's size.

**Fix.** The lower mark must pass the same count. The size and the baseline follow it, unless that listing counts towards a rise.

**Cost.** A later rise has the severity of its own damage, which can be less than the blow's.

**Test.** `test_growth_after_a_blow_pages_however_either_goes`.

**What stays open.** [A blow that goes past other members](blow-hides-an-outliers-growth-open.md) can still hide a move.
