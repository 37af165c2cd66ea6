# The wait for a dead station began anew with each leader

**Found by.** A model testing the fix for [pending rounds](heal-refused-pending-rounds.md).

**How it showed.** With one station dead, a backlog of refusals and an election every 40 s, nothing was ever saved.

**Cause.** Only the leader timed the wait, and from its own election. Time already waited made the next wait longer.

**Fix.** Both of the pair count the time for which it has held rounds back. Each new leader adds at most 3 s.

**Test.** `test_the_wait_for_a_dead_station_does_not_begin_anew_with_each_leader` in `tests/log/test_pending_rounds.py`.
