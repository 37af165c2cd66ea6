# One firmware

Two firmwares double the cost of every change. Grown trees last long on even links and collapse on a bridge's, and the
planned mesh works on both. So grown trees should go, once the planned mesh covers as much and keeps the same promises.
It does not yet, so both remain.

## The deletion

The latest commit named "Delete grown trees: the planned mesh is the only firmware" does it, and the next commit reverts it. It takes
`mesh/` from about 17,800 lines to 12,300. `planned` stays as another name for `detector`, and hosts install their nodes afresh.
It passes the linters, and its tests are collected. On a slightly earlier firmware, 37 of the 419 tests nearest to it failed. These things are left to do in it:

- Grown trees' `known_issue` marks must go where the planned mesh passes, and the port of `test_gateways_that_mean_other_sensors_than_the_station_cost_only_coverage` fails.
- It drops a kind from each value's key, which changes frames' lengths and may flip marginal tests.
- Its `docs/mesh.md` is an older `mesh-planned.md`. The README and the other pages are still those of two meshes.

Little outside the mesh depends on the choice. With the planned mesh as the default, 3 of about 3,800 other tests needed a change,
beside those of the choice itself and of dead relays and gateways.

## How it is judged

Each of grown trees' tests that states a behaviour now runs on both meshes, with the same assertions. Those that test a
mechanism have successors in `tests/mesh/firmware/test_single_faults.py`. At first about 60 of 340 cases failed on the planned mesh.
Now `harness/planned_gaps.py` lists those that are left. No verdict was wrong in any.

| what stands against it | cases | next step |
|---|---|---|
| A relay that dies after confirming its children costs them that round | 9 | Accept it as a limit: see below |
| A trunk that keeps breaking, or an aggregator that dies between two passes | 4 | Trace the moving dead zone |
| Repair waits for the gateway. A returning region holds an old plan, so its first verdicts take 20 s | 5 | Date a revision's grafts, as a deputy's are |
| A census round takes 32% of raw | 1 | Spread it over 16 rounds, beside the downlink |

The scores are single runs, from before the detours were changed. `decay` is over its whole run, and the others are settled.

| site | grown, 7101 | planned before, 7101 | planned, 7101 | planned, 7102 |
|---|---|---|---|---|
| `faults` | 0.99998 | 0.9976 | 0.9977 | 0.9937 |
| `decay` | 1 | 0.979 | 0.991 | 0.995 |
| `outage-2` | 0.9932 | 0.984 | 0.9931 | 0.9954 |

`faults` is what keeps grown trees. Nearly all of its gap is `incomplete` rounds: one on seed 7101, under 30% loss, and three on seed 7102.

### One more listen

The commit "Have each child check that its parent has outlived the cells" has each parent broadcast twice after the cells. A child that hears neither sends its values again.
The next commit reverts it. No listen that sensors already make could carry that question, as whoever knows of the death is out of their reach. These are rounds 65 to 119 of `faults`.

| | share of raw | the median radio, µC | the 20 busiest | readings lost with a relay, of 330,000 |
|---|---|---|---|---|
| without | 11.0% | 206 | 1,781 | 3 |
| with | 13.5% | 236 | 2,043 | 0 |

It cured three of the nine cases. The six in which the gateway's neighbour dies were not traced. Overhearing the parent's own frame would save the broadcasts, and was not built:
at 5% loss, one child in twenty would miss it and send a copy.

`python -m benchmarks.unlike_sites --protocol planned` compares shapes. The first three planned cells are of the final firmware, over
rounds 60 to 149. The others were measured while it was changing. Cells are coverage and share of raw.

| case | grown | planned |
|---|---|---|
| 50 sensors | 1, 41% | 1, 43% |
| 300 sensors | 1, 17.8% | 1, 19.9% |
| chain, 100 hops | 1, 9.4% | 1, 10.7% |
| star of 1,000 | 0.9996, 92% | 1, 55% |
| disc, 500 neighbours | 0.9962, 120% | 0.9958, 149% |
| loss 30% | 0.33, 223% | 0.986, 18% |
| bursts of 500 slots | 0.972, 8.5% | **0.942, 34%** |

At first the strip of 300 took 28%, and the one of 50 took 101%. The strip of 300 is still at the very edge of the promise.

## What the comparison found

| found | cause | change |
|---|---|---|
| A chain of 100 hops, and a strip and a disc with 8 neighbours, each lost one or two of their first verdicts | The census ended the calls at 23.4 s, just when the installer's plan needs them | A sparse mesh's census takes less time. By itself, that made all their first five rounds complete |
| A sensor that awaited its letter did not report a low battery | Grown trees' fix had never been carried over | The same fix |
| A dear query took a sensor past 16 KiB | No bound on the buffers' sum | [One pool](sensor-memory.md) |
| Damaged frames crashed a sensor in two ways | A value, and a start, out of range | Both are bounded |

Letters took over 40 rounds to cross 75 hops. Our guess was that parcels were too long or repeated too soon. Parcels of 300 or 400
bytes, and repeats after 10 or 14 rounds, still left 68 to 164 of 289 waiting, against 139, so neither was taken. Later changes to
the downlink made those tests pass.
