# An aggregator that dies just after a new plan had that plan sent in every round

**Partly fixed.** The plan is no longer sent again. The relays' waits during the mend remain.

**Found by.** A model reviewing the tests.

**How it showed.** After a death in round 42, the plan was sent again in each of rounds 42 to 52, and relays waited in 45 and 46.
The test had been eased until it accepted this.

**Causes.**

1. The gateway sends a plan until every aggregator has answered it. A dead one never does, and gets its heir only after 11 rounds.
2. The waits have nothing to do with the plan. The parent gives up a dead child only once it has heard the grandchild, and in round 45 it had not.
   In round 46 it had its mend, and awaited a new child that did not report. [Mends arrive in any order](half-a-mend-cut-the-trunk.md).

**Fix of the first.** No plan is owed to an aggregator that is missing while its members are heard. The gateway already keeps that list for its mends.
The aggregators of a branch that is cut off are still owed the plan.

These are the 16 rounds after such a death, on six strips of 300 sensors.

| | before | after |
|---|---|---|
| rounds that sent a plan | 11, 12, 11, 15, 16, 12 | 1, 1, 1, 3, 4, 1 |
| KB on air | 489, 594, 491, 742, 709, 512 | 424, 491, 422, 660, 619, 440 |
| the trunk's mean radio µC a round | 1,227, 1,577, 1,310, 1,494, 2,126, 1,161 | 1,101, 1,401, 1,170, 1,331, 1,939, 1,001 |

Of 24 other seeded runs, with up to six deaths and some with fades, three met this rule. The other 21 gave the same verdicts, bytes and charges as before, bit for bit.

**Cost.** An aggregator that comes back with an old plan costs a further pass. It could do so before, too.

**Tests.** `test_a_new_plan_is_not_sent_again_once_the_aggregator_that_lacks_it_is_seen_to_be_dead` failed with six plans.
`test_a_dead_aggregator_costs_the_trunk_neither_a_plan_nor_a_wait_in_each_round` is still a known issue, for the waits.

**Attempts that failed,** against the waits, on three seeds. Those had 2, 3 and 3 rounds of waiting after the death's own.

| attempt | rounds of waiting |
|---|---|
| A stray report from the grandchild counts as hearing it | 2, 3, 3 |
| A child that seems dead is never awaited, whoever has been heard | 1, 2, 1. The wait for the new child remains, and a grandchild whose detour is slow would no longer be awaited |

Against the plan, the gateway first left out only each aggregator that a report had got round. The plan still went in three of six rounds.
