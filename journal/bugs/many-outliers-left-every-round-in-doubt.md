# Thousands of outliers left every round `incomplete`, though the relays had room

**Partly fixed.** Where a branch's share does not fit a relay, such verdicts are still `incomplete` or lack whole branches. The batteries last under three years either way.

**Found by.** A model that traced the charge in `test_batteries_last_three_years_with_a_k_of_1000`. That test never looks at a verdict.

**How it showed.** On its disc all 6,000 readings are outliers, and no round had a verdict. The second pass brought the same 4.2 KB of values as the first.

**Cause.** A link drops all names beyond a pull's limit of 2,048, and that limit grew only from the fifth query of a round. The station takes the three branches for equal, at 2,000 each,
so its rehearsal said that the pull would decide the round. One larger branch is enough to lose the names.

**Fix.** If more readings of a gateway are proved outliers than the limit allows, the pull has room for all. That holds only if an even share of them fits a relay.
A mesh of up to 2,048 sensors never meets this rule.

These are six rounds of that disc, on two seeds. Rounds 1 to 3 stay `incomplete`, as [the census leaves no time for the pass](census-leaves-no-time-for-a-pass-open.md).

| | before | after |
|---|---|---|
| complete rounds | none | 0, 4 and 5 |
| KB on air in a round after the census | 793, 808 | 708, 701 |
| the worst-off sensor's projected µC a round | 3,470, 3,681 | 3,113, 3,034 |

A disc of 5,000 and a strip of 4,000 with the same query gave the same statuses, bytes and projections as before.

**Cost.** A branch that is far larger than the others may lose its whole answer, in place of only its names. The round is `incomplete` in both cases, unless the call asks every query again. The verdict then lacks that branch.

**Test.** `test_a_verdict_may_list_more_readings_than_one_relay_holds_names`.

**The batteries.** The cause is the verdict's length, [and not k](../dear-queries.md). A branch must send 4 KB in each round to name its 2,000 readings.
With the same k and a threshold 60 times as high, nothing is listed, and the worst-off sensor's projection falls from 3,344 to 2,246 µC a round. Three years allow 2,283.

**Attempts that failed.**

| attempt | result |
|---|---|
| A limit of 8,192 for every pull | Five of eight rounds were complete, at a projected 3,214 µC. It would also let a pull of mere doubts flood a relay |
| More room only where a rehearsal shows that two pulls would be cut short | No change, as the rehearsal takes the branches for equal |
