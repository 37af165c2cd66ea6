# A station that returned ahead and took the lead skipped to its old numbers

**Found by.** A model testing the stations.

**How it showed.** It set 37 records aside as late, and then saved 29 rounds that never took place as `refused`.

**Cause.** Its desk kept the old clock, and a gateway was still on it. Also, as a candidate it conducted from the end of its pending
rounds before it had copied the log, and the other gateway obeyed.

**Fix and cost.** The desk [forgets that clock](old-answer-judged-after-a-heal.md), and starts afresh any gateway on it, which misses
a round. A station with pending rounds that meets a longer log does not conduct until it has copied that, for at most 1.5 s.

**Test.** `test_a_new_leader_does_not_skip_to_the_numbers_that_its_log_has_given_up`,
`test_a_station_that_returns_ahead_campaigns_without_ordering_its_old_numbers`.

**Attempts that failed.** Mending the desk alone. With real processes the candidate still moved the clock on.
