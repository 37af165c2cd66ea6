# A leader that could not page kept the lead, and nobody else paged

**Found by** a model testing alarms and paging.

**How it showed.** The feed reached only station a, which alone had no route to the webhook. An alarm was saved, and nobody was paged in 130 s.

**Cause.** Only the leader posted, and the election ranks gateways above fitness, as a round cannot be made late.

**Fix.** The election is unchanged. Any station posts a delivery that has waited for 15 s. [The design](../one-pager.md) has the options and the costs.

**Test.** `test_another_station_pages_for_a_leader_that_cannot_and_keeps_the_lead`, and for the repeats
`test_of_stations_that_all_tried_only_one_posts_the_backlog`.
