# A lone station leaves out a gateway that missed the same revision (open)

**Found by** a model testing [the revisions that gateways keep](verdicts-under-a-left-revision-open.md), which made it possible after a power cut too.

**How it shows.** Station c and one of two gateways miss a revision. After a power cut, c and both gateways return. All 47 rounds are `partial`, and a crack at that gateway is not paged.
Before that change the crack was paged, but all 47 were saved as `refused`. That was judged worse, so the change stays.

**Cause.** The station borrows the revision from the other gateway, and judges under it. It passes a borrowed revision only to a peer that restarts, as a restore may have lost it.

**Test.** `test_a_lone_station_covers_a_gateway_that_has_missed_the_borrowed_revision_too`, in `tests/station/test_reach.py`, is expected to fail.

**Attempts that failed.** None was made. A station whose log has never been restored could pass it on, as it already shows the verdicts under it.
