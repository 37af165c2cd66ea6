# A late `high_high` alarm took no snapshot

**Found by** a model testing the paging.

**How it showed.** The alarm rose, and `/api/snapshots` stayed empty.

**Cause.** Late rises were passed over, as their events bear the last round and not their own.

**Fix.** The round is found by the reading's time.

**Test.** `test_a_late_strike_takes_a_snapshot_of_its_own_round`.
