# An aggregator that dies just after a new plan has that plan sent in every round

**Found by.** A model reviewing the tests.

**How it showed.** After a death in round 42, the plan was sent again in each of rounds 42 to 52, and relays waited in 45 and 46. A death in
round 46 causes neither. The test had been eased until it accepted this.

**Cause.** Not traced. The gateway seems to owe the dead aggregator the plan until a mend takes it out of the trunk.

**Fix.** Open.

**Cost.** None.

**Test.** `test_a_dead_aggregator_costs_the_trunk_neither_a_plan_nor_a_wait_in_each_round` has its first bounds again, as a known issue.

**Attempts that failed.** None was made.
