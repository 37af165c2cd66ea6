# A schedule that took the missing for dead kept them missing

**Found by** a day on `steel` (seed 7311) and by the fault simulation (seed 800079). A model traced both.

**How it showed.** After a spell of rain, up to 1,446 of 6,000 sensors were missing in dry weather, for hours. In the
simulation, 19 sensors behind one sound link never came back.

**Cause.** The planner grew the trunk only among sensors that were heard. A region that was missing when a schedule was made
hung on the last aggregator, in a cluster of 857, and so was missing again when the next was made. And a sensor on a region's
rim, with as many neighbours heard as not, got no seat, which left all behind it without one.

**Fix.** A sensor loses its seat only if neither it nor a neighbour lies in a missing region, judged by the links that work. The trunk is
first grown among those that are heard, and then led on through the others, without making anyone who is heard depend on them.
A region may really be dead. So until such an aggregator confirms its route, its silence is no strain and no break, it gets no detours, and
after 32 rounds its parent stops offering it calls.

The same day of `steel` now has a coverage of 0.9996 in place of 0.9893, 16.9% of raw in place of 18.4%, and 5.4 years in place of 4.6.

**Cost.** With 120 of 400 sensors really dead, the parent of the idle branch spent 1,700 µC a round for a shift, where the worst off had spent 1,050.
The mean rose from 550 to 630 µC. [The redesign's page](../lasting-losses.md) has the reference sites.

**Tests.** `tests/mesh/firmware/test_cut_off.py`, and seed 800079 in `tests/soak/test_hard_meshes.py`.

**What failed.** The first form let the onward trunk pass through a sensor that was heard, below a dead one, and took each idle aggregator for one
that had died. A dead region then caused a new schedule every 17 rounds. It also grew branches to single sensors that kept rebooting, which cost a neighbour 2,900 µC a round. Seating every dead sensor was not tried on a large site, as each is named in every summary.
