# Half of a mend lost the whole mesh for a round or two

**Found by** models playing whole days of `field`. One verdict of seed 5101 covered 3 of 6,000 sensors, and two of seed 21102 covered 2 and 3.

**How it showed.** On seed 21102, a neighbour of the gateway lost power in round 2,542. The next five rounds lost nothing more, and rounds 2,548 and 2,549 nearly everything.

**Cause.** On `field` one neighbour often carries both arms of the trunk. When it dies, its child gets past it by a detour. A hop that still works is to be moved only once its new way has sent receipts.
But a report that skips a node arrives as a stray, like one from the fallback. So the gateway took the hop for cut, and moved it at once, in the fifth round.
If a relay of the new way then lacked its mend, the report ended at the relay before it. That had no detours yet, and only the fallback was left for 6,000 sensors.

**How it was shown.** The same site was played to round 110 and forked, and the same neighbour was killed in round 111. The mends left in round 116.
With the second relay's mend held back, round 117 covered 12 sensors. With the first relay's or with all held back, nothing was lost, since the child's own fallback served.
The day itself was not played again, so that its two rounds had this cause rests on their timing.

**Still open.** The round of seed 5101 was that of a death itself, and so was one of seed 31101 that covered two sensors. This fix cannot help those.
They are probably the known issue of an aggregator that dies between two passes, which on `field` can be the whole mesh. Neither was traced.

**Fix.** A sensor's note that it has used a detour also says if that led past its parent. The gateway then treats the hop as one that works.

**Cost.** One byte in that note. The hop is moved a few rounds later, and meanwhile the verdicts come after 17 s in place of 10.

**Test.** `test_a_child_that_gets_past_its_dead_parent_is_moved_only_once_its_new_way_is_there`.
