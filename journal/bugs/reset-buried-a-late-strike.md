# A reset buried a late strike

**Found by** a model testing the paging.

**How it showed.** A late verdict showed 9,000 on a resettable alarm, and a reset from before got 200.

**Cause.** Late verdicts touched the latch only if they raised the alarm again.

**Fix.** Rounds and late verdicts share [one count](../late-alarms.md). Any new listing stops a reset.

**Test.** `test_a_late_listing_stops_a_reset`.
