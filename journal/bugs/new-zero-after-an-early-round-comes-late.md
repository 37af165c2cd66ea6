# A new zero counts a round late after an overload (open)

**Found by** a model testing the feed's revisions.

**How it showed.** An overload had a round judged early, and a new zero was saved before that round's time. The new gauge's records kept the old zero, and raised `high_high`. 0.5.0 does the same.

**Cause.** By reading only: the revision's interval begins after the round that is already judged, and such an interval does not go by the records' own times.

**Fix and cost.** None yet.

**Test.** `test_a_new_zero_counts_at_once_though_an_overload_had_its_round_judged_early`.
