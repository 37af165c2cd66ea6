# Tests of the mesh had been eased until they passed

**Found by** a model that compared the tests of 06183f1 with those of 5b05740.

**How it showed.** 41 tests had looser limits or smaller workloads, or were gone. Two no longer met their fault: one
saw no hand-back, and one killed three leaves where it meant four relays.

**Cause.** When grown trees replaced planned ones, failing tests were changed in place of the mesh.

**Fix.** The old forms stand beside the eased ones. The mesh itself is unchanged by this.

| outcome | old forms |
|---|---|
| Pass | A short partition moves no sensor; a trial on drifting readings; a threshold of 3 steps; chains of 40 and 100 hops; the gateway's main link is cut; a dropped subtree is found under ordinary faults; damaged frames through a change of shift; eight hard seeds and seed 35; each neighbour that would carry the mesh dies in turn |
| Expected to fail | Guests go home at once, and are not lost with their host; a tenth of raw; a reboot's whole cost; a small bridge against `packed`; a dear query on 400 sensors; a row of orphans; a late death among many doubts; acknowledgements on a strip; round 0 of a deep strip; errands past a late sensor |
| Restored or replaced later | [The wait for a silent gateway, and a repair's cost to other gateways](waiting-for-one-gateway.md) |
| Not restored | Six years at 6,000 sensors over a whole rotation, which takes about 20 minutes. The limits on `packed`'s reports and state and on `classic`'s values; the conductor's waits with over 50 gateways; exact sets of seekers and children; a replaced survey's chain; and those whose mechanism has gone: notices, put-off repairs, the wide query, the router, and the bytes of repeated passes |
| Rightly changed | `check` notes that a tiny mesh passes 20% of raw; a decision's size leaves out its values; times show standstills |

**Test.** The open ones carry `known_issue` in `tests/mesh`, `tests/promises`, `tests/sim`, `tests/soak` and `tests/station`.
