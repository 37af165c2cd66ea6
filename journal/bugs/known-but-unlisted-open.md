# Known faults of the mesh had no test and no line in the README (open)

**Found by** a model that held the faults recorded in this journal against the tests and the README.

**How it showed.** The manual's pages admitted each of these, and some promises that they break bore no mark. Each was played again, on [grown trees](../one-firmware.md) unless its row says otherwise:

| site | seen |
|---|---|
| 3,000 sensors with 500 neighbours each | The median sensor spends 8,068 µC a round, where three years allow 2,283. With 1,500 sensors it stays below that |
| 800 sensors with hubs, on two gateways | 48% of raw |
| 40 channels on a strip of 3,000 | Coverage 0.90, with no fault. [Now mostly in grown trees](deep-mesh-never-agreed-on-a-plan.md) |
| A disc of 24,000 sensors | A quarter are unreached in round 27, and a seventh still in round 39, with no fault. [Now only in a tree's first round](deep-mesh-never-agreed-on-a-plan.md) |
| The bridge with a wrong survey | 160 of 6,000 unreached in round 2, with no fault. On 2,000, dead relays cost up to 5 others a round |
| `burst_slots` revised from 2 to 500 | Coverage 0.27, ten rounds later. With 500 from the start, five readings are lost in 24 rounds. [Since fixed](revised-fades-missed-the-firmware.md) |
| Retiring sensors, and a new survey | Untouched sensors lose the first round in 8 and 6 of 12 seeds, up to 58 of them. [Now up to 4, in one seed of six](post-swallowed-a-query.md) |
| Planned: fades of 3 s; 150 deaths; a wrong survey | Up to 413 of 1,000, 157 of 850, and 78 of 1,500 live sensors unreached in a round |
| Planned: a deep strip in the fault simulation | Two of eight seeds are not whole within 150 rounds |

A second audit found more that had no test of their own:

| site | seen |
|---|---|
| A strip of 3,000 | 40 channels take 26% of raw. A very low threshold leaves 2 of 34 rounds `incomplete`, and loses up to 25 readings in 16 others |
| A disc of 6,000 with a k of 1,000 | A projected 3,343 µC a round |
| A strip of 800 that has lost one of two gateways | A projected 3,278 µC a round, against 430 with both |
| A strip of 700 | One death on the spine costs two other sensors a reading. The rest cost nothing |
| A strip of 400, after a search | No errand passes a sensor that reports after its parent. [A fix was undone](../mesh-turns.md) |

A relay's cap of 1,500 named values cost no reading on a disc of 3,000 that were all outliers.

**Not seen again.** A gateway's sensors were all back 10 rounds after its 30 away, in 16 seeds of 16. Seed 50740 of the fault simulation passes with the
cluster's faults too.

**Cause and fix.** Only the rows with a link were traced. [The diagnosis](../mesh-diagnosis.md) and [the planned mesh](../planned-mesh.md) have earlier attempts.

**Test.** `test_costly_sites.py`, `test_dear_queries.py` and `test_mending.py` in `tests/mesh`, and `tests/mesh/firmware/test_rough.py`, expected to fail while they are open.
