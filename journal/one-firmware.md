# One firmware

0.3.0 had two firmwares, and the survey chose between them. Grown trees lasted long on even links and collapsed on links that follow
distance, as a bridge's do. The planned mesh works on both, and only it had baselines, snapshots and diagnostics. The choice could be wrong:
a shallow bridge with hubs and two gateways got grown trees, and covered 0.91 for 98% of raw. And every change had to be made twice.

We could keep both, wait until the planned mesh was as good in every case, or delete grown trees and accept some losses. At first we waited:
the commit "Delete grown trees: the planned mesh is the only firmware" was reverted. Playing each test on both meshes brought the failing cases
from about 60 of 340 down to 22, but some of those follow from the design. So "Make the planned mesh the only firmware" deletes grown trees,
which live on in its parent. `planned` stays as another name for `detector`. Logs carry on, and hosts install their nodes afresh.

**That misses the bar that we had set,** which was the same coverage on every site, and three quarters of the life on `steady`, `drift` and `fades`.
`faults` and `decay` fall short in coverage, and `fades` in life.

## What is given up, and what is gained

Cells are settled coverage and the worst-off sensor's years, from single runs. The planned mesh's are of the deletion's parent, on seed 7201.
Grown trees' are older, on other seeds, and some of other lengths, so only large differences mean anything. The manual has later figures.

| site | grown | planned |
|---|---|---|
| `steady` | 1, 12.7 | 1, **11.0** |
| `drift` | 1, 8.1 | 1, **7.4** |
| `fades` | 0.998, 5.1 | 0.9985, **2.2**; 3.0 on seed 7101 |
| `faults` | 0.99998 | **0.99987** |
| `decay`, the whole run | 1 | **0.9973** |
| `outage-2` | 0.9932 | 0.9951 |
| `field` | 0.9968, 5.8 | 0.9997, 6.2 |
| `field-fades` | 0.82, 2.1 | 0.9999, 2.3 |
| `steel` | about half, 0.5 | 0.9996, 5.6 |

Grown trees were told of fades by the site's `burst_slots`, and the planned mesh is told nothing. Small meshes cost a little more of raw:
43% against 41% for 50 sensors, and 19.9% against 17.8% for 300. A star of 1,000 costs 55% against 92%.

These 24 cases passed on grown trees, and were known issues after the deletion. No verdict is wrong in any. The tests' marks show which still fail.

| cause | cases | tests |
|---|---|---|
| A relay that dies after confirming its children costs them that round's reading | 10 | `a_dead_relay_costs_only_its_own_reading`, `a_rebooted_relay_rejoins`, `an_aggregator_that_dies_with_its_members_values…` |
| Where the trunk keeps breaking, the fallback cannot carry all | 3 | `a_dead_zone_that_moves…`, `several_of_the_gateways_links_die…`, `an_aggregator_that_hears_only_its_own_branch…` |
| A census round takes 30% of raw, and leaves a deep mesh no time for a pass | 3 | `every_round_stays_under_a_fifth_of_raw…`, `a_very_low_threshold_is_decided…` |
| A returning region holds an old plan | 2 | `an_outage_delays_no_verdict…` |
| The first schedule follows a wrong survey | 1 | `no_round_after_the_first_lacks_one_sensor_in_a_hundred…` |
| Long reports come too late from a deep mesh | 1 | `forty_channels_lose_no_reading_through_a_change_of_tree` |
| An added gateway's graft arrives in part | 1 | `a_revision_takes_effect_in_time…` |
| Sensors stay out after a storm of faults | 1 | `the_mesh_recovers` |
| A new battery gets more work only with the next schedule | 1 | `a_neighbour_of_the_gateway_with_a_new_battery…` |
| On 200 sensors, `packed` lasts a tenth longer | 1 | `a_small_bridge_lasts_as_long_as_under_packed` |

Sixteen cases that grown trees failed passed after the deletion. Among them are 24,000 sensors on one gateway, evenly spread readings in a deep mesh,
a revision on a wrong survey, a reboot for under 10,000 µC, and three years and 20% of raw while a gateway is dead. Two more on a wrong survey failed again
after the next changes. Fades there had passed by luck, as 6 of 11 seeds failed then, and 3 since. An outage there fails on 1 seed of 11, and had on none.

### One more listen

The commit "Have each child check that its parent has outlived the cells" has each parent broadcast twice after the cells. A child that hears neither sends its values again.
The next commit reverts it. No listen that sensors already make could carry that question, as whoever knows of the death is out of their reach. These are rounds 65 to 119 of `faults`.

| | share of raw | the median radio, µC | the 20 busiest | readings lost with a relay, of 330,000 |
|---|---|---|---|---|
| without | 11.0% | 206 | 1,781 | 3 |
| with | 13.5% | 236 | 2,043 | 0 |

It cured three of the nine cases. The six in which the gateway's neighbour dies were not traced. Overhearing the parent's own frame would save the broadcasts, and was not built:
at 5% loss, one child in twenty would miss it and send a copy.

### A longer census

Four probes a round add 19 points of raw, in four rounds of 2,880. That is 0.03 points of a day's share. `CENSUS_ROUNDS = 16` keeps each round under a fifth,
but a census takes the downlink's place, so nothing is mended meanwhile. We kept 4. Probing beside the downlink was not built: the busiest sensors would miss probes,
and their links would seem poor.

| rounds | the bridge's dearest round | a gateway dies in round 3: rounds until its 412 sensors are back | readings lost in 90 rounds on a wrong survey |
|---|---|---|---|
| 4 | 32% of raw | 4 | 22 |
| 16 | 16% | over 27 | 48 |

## What the comparison found

| found | cause | change |
|---|---|---|
| A chain of 100 hops, and a strip and a disc with 8 neighbours, each lost one or two of their first verdicts | The census ended the calls at 23.4 s, just when the installer's plan needs them | A sparse mesh's census takes less time. By itself, that made all their first five rounds complete |
| A sensor that awaited its letter did not report a low battery | Grown trees' fix had never been carried over | The same fix |
| A dear query took a sensor past 16 KiB | No bound on the buffers' sum | [One pool](sensor-memory.md) |
| Damaged frames crashed a sensor in two ways | A value, and a start, out of range | Both are bounded |
| Rounds of 120 s lost up to 0.5% of the readings with the worst clocks | Two missed ticks in a row, which befell one sensor in 400 in each round | A sensor that misses a tick asks for an acknowledgement, for which its parent listens once. Five runs then lost none |
| An added gateway cost 487 untouched readings, in 9 of 12 seeds | It timed its first call by its own sweeps, 275 slots before the grafted trunk listened | It takes the trunk's. That leaves 100, in 4 seeds |
| 16 rounds after a storm, 478 of 1,000 sensors still awaited letters | Routes, and mends of breaks that were over, made each update five times as long | Routes wait for many letters: 52 are left. Mends wait too, while few sensors are missing: 5, and 13 and 2 on other seeds |
| The planted double count was not found in 100 seeds | Two gateways now hear one sensor almost only in a handover | Its scenario adds gateways, and 9 of 12 seeds find it |

## What did not help

Letters took over 40 rounds to cross 75 hops. Our guess was that parcels were too long or repeated too soon. Parcels of 300 or 400
bytes, and repeats after 10 or 14 rounds, still left 68 to 164 of 289 waiting, against 139. Since later changes to the downlink they take 10 rounds,
or 12 to 18 just after another revision. A trace shows two senders that collide in one receiver's cell for rounds on end. Letting them draw lots in every round, and not only
in odd ones, saved 14% of those readings over six seeds, but left twice as many letters waiting after the storm.

With 40 channels at 43 hops, a report is 3.5 KB and takes four times its planned time, so half of the mesh was lost in 7 of 90 rounds.
Stretching the trunk's and the gateway's patience by the measured length left 4. That passed the test's own seed and did worse on another, so it was not kept.
