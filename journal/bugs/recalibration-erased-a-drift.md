# A recalibration erased a drift that was under way

**Found by** a model using the product as an engineer.

**How it showed.** Four hangers fell, and four days later their zeros moved by under 0.5. They never paged, and every gauge was blind for 28 days. Respelling a unit did the same.

**Cause.** Any change of a baseline or of a unit's label counted as a new gauge, though the rule works on raw values.

**Fix and cost.** The past is kept unless the raw values step with the baseline. The first check after a start reads the recalibrated sensors' year once more. [The design's entry](../drift-goes-on.md) has the options and the figures.

**Tests.** `test_a_recalibration_keeps_the_past_before_during_and_after_a_step`, `test_a_new_gauge_is_judged_by_its_own_past_though_its_revision_is_late_or_mistyped`.
