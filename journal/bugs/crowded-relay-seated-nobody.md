# A relay with too many children seated none of them

**Found by** a model testing meshes of odd shapes.

**How it showed.** 140 gauges in a girder heard only two relays, and one of those died. The next schedule lost all 140, and the mesh swung between none and half for good. 0.4.1 recovered.

**Cause.** The cells' time allowed for the gateway's children, but not for a sensor's. A parent whose children did not all fit got no cells at all, and the children then jammed each other in the fallback.

**Fix.** The timetable allows for the children that a sensor can expect once its neighbours have each lost one other link. And a parent seats as many as fit. [The numbers](../room-in-the-round.md) show what each part gains.

**What it cost.** A site with such a hub has longer cells, so its verdicts come later: about 3.5 s for this one. Its simulated hosts install new routes once, at the upgrade. Other sites keep their timetables.

**Tests.** `test_a_hub_takes_all_the_gauges_of_a_dead_one`, `test_a_hub_with_more_children_than_the_timetable_expects_seats_as_many_as_fit`.
