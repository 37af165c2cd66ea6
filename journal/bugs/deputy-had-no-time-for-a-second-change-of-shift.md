# A deputy had no time to graft the second of two changes of shift

**Found by** `test_a_change_of_shift_that_a_dead_gateway_had_announced_costs_no_reading`, in one of its five cases. With a quicker downlink all five failed, and a model traced them.

**How it showed.** A ward was lost for a round, and half of it for another, when its schedule started one round after the deputy's own.

**Cause.** A graft is made four rounds ahead of its schedule's start, and a sensor holds only one dated mend. So the second graft could not be made until the first schedule had started.

**Fix.** Where a site has several gateways, they announce starts only for rounds that are multiples of four. Two starts then fall together, and share a graft, or leave time for one each.

**Cost.** A schedule starts up to three rounds later.

**Test.** The one above. All five cases pass.
