# The first verdicts after a region's return take 20 s (open)

**Found by** `test_an_outage_delays_no_verdict_and_its_end_costs_nothing`, which is still expected to fail for ten rounds away. A model traced it.

**Cause.** The stations keep their plan while a branch is away, unless it fails. In the test it fails in round 8, which takes 19 s, and a new plan follows.
The region comes back in rounds 14 and 15 with the old one. Its reports cannot be added to the others, so each of those rounds needs a call, which waits for the fallback's end at 16.6 s.
On two other seeds no verdict of rounds 6 to 18 took 15 s.

**Attempts that failed.**

| attempt | seconds to the verdicts of rounds 8 to 15 |
|---|---|
| None | 19, 12, 12, 12, 13, 13, 19, 19 |
| The gateway takes no new plan while an aggregator is unheard | 19, 19, 19, 12, 13, 19, 19, 11 |
| No call for sensors that the gateway did not expect | As with none |

Leaving the old plan's reports out would give a quick verdict without the region's readings, and a reading is worth more than 6 s. Beacons that carry the plan were not built.
