# A host that came back ahead cost slower hosts a round

**Found by.** `test_a_cut_off_host_that_outruns_the_others_costs_them_no_readings`, once the planned firmware's timing applied to it.

**How it showed.** At 30 times real time, the leader closed a round at slot 2,766, while two sound hosts were at slot 509. Their sensors were listed as unreached.

**Cause.** A host that had run ahead with another station was let in again a quarter of a round ahead of the others. It had finished that round already,
so nothing held it, and it ran on to the round's end. The cluster's clock goes by the furthest host.

**Fix.** It is held until the others reach its slot, or until one of them answers within that quarter.

**Attempts that failed.** Letting it in once the conductor awaited nobody. After a jump of the clock the conductor still awaits the round before, so the host missed the next one.
