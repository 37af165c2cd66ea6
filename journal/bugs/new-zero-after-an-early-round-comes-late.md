# A new zero counted a round late after an overload

**Found by** a model testing the feed's revisions.

**How it showed.** An overload had a round judged early, and a new zero was saved before that round's time. The new gauge's records kept the old zero, and raised `high_high`. 0.5.0 does the same.

**Cause.** The revision's interval begins after the round that is already judged, and such an interval did not go by the records' own times.

**Fix and cost.** That round's further records now go by their own times. The times alone would not do, as a logger whose clock is ahead would have a judged record change its revision.
So the spool notes how far it had read each sensor when it heard of the revision, at eight bytes a sensor, and only later records count.

**Test.** `test_a_new_zero_counts_at_once_though_an_overload_had_its_round_judged_early`.
