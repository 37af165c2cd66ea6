# A lone station leaves out a gateway that missed the same revision

**Found by** a model testing [the revisions that gateways keep](verdicts-under-a-left-revision.md), which made it possible after a power cut too.

**How it showed.** Station c and one of two gateways miss a revision. After a power cut, c and both gateways return. All 47 rounds are `partial`, and a crack at that gateway is not paged.
Before that change the crack was paged, but all 47 were saved as `refused`. That was judged worse, so the change stays.

The same befell a gateway that had kept the revision, but was started by c in its first 1.5 s, before c knew that it was alone.

**Cause.** The station borrowed the revision from the other gateway, and judged under it. It passed a borrowed revision only to a peer that restarted, as a restore might have lost it.

**Fix and cost.** It now [borrows none that is lost](lost-revision-lent-from-memory.md), and passes the others on. A peer that another station has told to forget one does not get it again on that connection.
A running peer gets it only once another has answered under it, and so loses about one round. A station on a backup still passes none on, as the log may begin again from it. That is [open](backup-doubts-a-borrowed-revision.md).

**Test.** `test_a_lone_station_covers_a_gateway_that_has_missed_the_borrowed_revision_too`, in `tests/station/test_reach.py`. Another test demanded the opposite of the same station.
It now demands that of a backup.

**Attempts that failed.** The first form passed a revision on before it was due. A cut-off station could so beat the pair's word to a gateway, and cost the pair a `partial` round.
