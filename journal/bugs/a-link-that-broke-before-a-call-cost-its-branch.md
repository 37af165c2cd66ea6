# A link that broke before a call cost its whole branch

**Found by** a model that traced the largest losses of whole days on `traffic`.

**How it showed.** About every second day, a round that needed a call lacked hundreds or thousands of sensors.

**Cause.** Where calls are rare, no escort listened after the standing pass.

**Fix.** The escorts of a hop's own detours watch once for a call. A detour that has carried the call stays awake for the answer.

**Cost.** Half of the escorts pay 22 µC more in each round.

**Test.** `test_a_hop_that_breaks_between_two_passes_costs_no_reading`.

**What is left.** A link that breaks between the call and its answer, and an aggregator that dies, still cost the branch on such a trunk.
