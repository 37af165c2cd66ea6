# An aggregator that dies just after a new plan has that plan sent in every round

**Found by.** A model reviewing the tests.

**How it showed.** After a death in round 42, the plan was sent again in each of rounds 42 to 52, and relays waited in 45 and 46. A death in
round 46 causes neither. The test had been eased until it accepted this.

**Cause.** The gateway sends its plan for as long as any aggregator lacks it, also one that is unheard. The relays wait because [a parent awaits a moved child](half-a-mend-cut-the-trunk.md) until its mend is confirmed.

**Fix.** Open.

**Cost.** None.

**Test.** `test_a_dead_aggregator_costs_the_trunk_neither_a_plan_nor_a_wait_in_each_round` has its first bounds again, as a known issue.

**Attempts that failed.** The gateway left out each aggregator that a report had got round. The plan still went in three of six rounds, and the waits stayed, so that was not kept.
