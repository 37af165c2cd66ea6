# A revision of `burst_slots` did not reach the firmware

**Found by** a model that held the manual's limits against the tests.

**How it showed.** On 700 sensors, a revision from 2 to 500 left about a third of them covered, for good.

**Cause.** The timeline of grown trees follows from `burst_slots`, and every revision took that from revision 0.

**Fix.** Each revision's timeline follows from its own setting. All nodes must share one and no letter carries it, so where it changes they are all
installed afresh, as for a mesh that has become deeper. On three seeds the mesh was whole again 5 to 7 rounds later.

**Cost.** Those rounds, and a visit to each node. The planned mesh is told nothing of fades, and is left alone. The revision's list of changes does not yet name the reboot.

**Tests.** The two on `burst_slots` in `tests/mesh/test_costly_sites.py`. No attempt failed.
