# A backlog left three exceedances as one

**Found by** a model testing the feed.

**How it showed.** A gauge passed its limit on both sides of its logger's outage, and once within it. After the backlog had come, those were still one exceedance.

**Cause.** The bridge over the gap was filed for good, and a late verdict within the limits was not even read.

**Fix and cost.** Bridges follow from when each sensor was read. [The design](../exceedances-from-read-times.md) has the cost.

**Tests.** `test_a_backlog_of_sound_readings_parts_what_its_gap_had_joined`, `test_late_verdicts_with_holes_give_the_same_exceedances_in_any_order`.
