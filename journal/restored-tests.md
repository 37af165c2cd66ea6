# Tests that were eased before 0.4.0, and restored

A model compared each test of 0.4.0 with its earlier forms. These have their earlier strength again.

| test | what came back | result |
|---|---|---|
| A mesh that is too lossy for its depth | A loss of 0.4 beside 0.6 | Passes |
| A dead aggregator and the plan | Both first bounds | [Fails](bugs/dead-aggregator-is-owed-the-plan.md). The eased form stays as a guard |
| New zeros for every sensor | Over 2,000 covered by the fourth round | [Fails](bugs/new-zeros-for-all-take-half-an-hour.md) |
| A reboot keeps the letter | Four rounds, in place of eight | Passes. That the first letter leaves at once fails, as a test of its own |
| The hand-back on a bridge | Five dropped seeds | Passes |
| A new plan in every round | Every round from the third | Passes |
| Outdated readings beside a death | The death | Passes |
| A sensor's state with a very low threshold | A threshold of 3 steps, and the check of each verdict | Passes |
| Each neighbour that would carry the mesh dies in turn | The test | Passes |
| A new trunk's briefing, and the next schedule's links | Both tests | Pass |
| The single faults on fading links | `burst_slots = 500` | Passes |
| Worn meshes | The disc beside the strip | Passes |
| An escort's listens | At most 26, in place of 35 | Passes |
| A revision of `burst_slots` | The case of 20 | Passes |
| A snapshot up a trunk | 13 rounds, in place of 15 | Passes |

The single faults once had second halves, which turned a rule off and showed the loss. Those patched code that is gone, and have no successors yet.
