# A backlog hid the drift of a gauge that had been replaced since

**Found by** a model testing the rule for drift.

**How it showed.** Live, a gauge's drift paged. In a backlog that also held its replacement, nothing did. The same held for a new unit or channel, and for a retirement.

**Cause.** A check judged each sensor only by its present gauge.

**Fix.** A check first judges every earlier gauge that has medians in its days, under the last revision in which that gauge was in place.

**Cost.** Those lines are not remembered, so the one or two checks after a change fit them anew. A gauge that is retired on the last day of its drift now pages on the next.

**Tests.** `test_a_backlog_raises_the_drift_of_a_gauge_that_has_been_replaced_since` and `test_a_backlog_raises_a_drift_from_before_any_change_of_its_sensor`.
