# Where the planned mesh lost its readings, and what was done

Each reference site had one difficulty, and the planned mesh failed where two met. `hot` is `steel` with drifting readings and lorries, so that every
verdict needs a call. It covered 0.73 to 0.98. Fades cost 2 to 3%.

Unless marked, figures are from single runs of 6,000 sensors on seed 9301 or 9302, in one process. A script outside the project named the fate of each
lost reading, and listed every try at each trunk message that never arrived. It counts every powered sensor as reachable, and checks no verdict.
Runs are short, so one lost verdict moves a figure by 0.002 to 0.01, and any change reshuffles which rounds are bad. Charge is the worst-off sensor's,
in µC a round. That is mostly one shift on the trunk, so it gives no battery life. No whole day was played.

## Dear readings
The first guess was that passes were too slow, or were cut short for the downlink. The trace showed a loop.

1. The gateway ran a pass for a lost branch before its first Answer, which so came after second 18.
2. The stations took the mesh for a slow one, and for 32 rounds allowed only plans that decide alone.
3. On these readings such a plan's summaries are 3 to 4.5 KB, in place of 1.5. They missed their times, left the trunk, and were lost. That led back to step 1.

| change | `hot` 9301 |
|---|---|
| None | 0.750 up to round 173 |
| The first Answer goes before any pass | 0.979 up to round 201, of which two cold rounds are half the loss |
| The downlink runs beside a late pass | 0.984 up to round 250 |

An Answer now also says how long a summary fits (`room_bytes`) and how long a plan takes to get down (`plan_slots`). They cut the loop's other links, and were not
scored by themselves. The charge of a pass is still the constant `PASS_UC`, which was measured on grown trees.

## Room for the downlink
Moving the downlink ahead of the calls would have made every verdict 7 s later. Starting calls before the fallback's end would let late values reopen doubts.
Neither was built. The link layer got *errands* instead: cells and offers that it serves in the slots that the present phase leaves free. Escorts use them too.

Delivery on `steel` was slow because parcels jam each other. Two senders for one hub used the same ten cells for five rounds. They now choose cells at random.
The first measured schedule then started in rounds 98, 137, 107 and 69 on four sites, against 167, 103, 137 and 77, which is no clear gain.
Two faults of mine showed as stalls. Receipts that were made during a pass were overwritten. And urgent updates had no limit, so 38 aggregators' routes
made a parcel that no relay could hold. An aggregator now gets only the plan when a schedule is announced, and a mend leaves out the cluster's members.

## Detours
With fades of 5%, a trunk of 26 hops breaks 1.3 times in each direction, and loses as many acknowledgements. The fallback ends before the calls, and keeping it
open would cost every sensor about 800 µC. So each hop got planned detours, whose escorts listen on a slow beat.

| form | what happened |
|---|---|
| Two detours, and a standing pass that waits until the calls ("Give reports and calls detours round a break in the trunk" has the next form) | `fades` stayed at 0.976. A node that waited for a lost child made all above it late |
| Three detours, and late reports follow up the trunk | Few losses on guarded hops. But ten hops of 23 had no detour within three escorts, so four are allowed |
| The direct link is given up once a copy is taken | `hot` 9302 fell to 0.946. The likely cause is that on links which lose single frames, persistence beats a detour. The sender now does both |
| Breaks that detours serve are mended too | A cluster of 394 was lost in six rounds of eleven, while the mend arrived in parts. Such a break now only marks its link |
| Copies and siblings offer in the same beats | Three senders jammed a sound link for 10 s, and `hot` fell to 0.864. Copies now take turns, and siblings use two beats in five |
| A branch takes the time from its escorts | On `field` with fades, a branch behind a dead link was lost for over 30 rounds, with all its detours. I inferred drift, as escorts can be its own members. Since calls hand the time down, the same link's failure costs it nothing lasting |
| A taken copy counts as delivered | `fades` 0.998 at 22.7% of raw. But a dead aggregator's escorts swallowed its children's reports |
| Every detoured report takes the fallback too | 26.9% of raw, and 7,500 µC in place of 5,800 |
| **A receipt comes back, and only a report without one takes the fallback** | 0.9987 at 22.9%, and 5,400 µC |

How long to await a silent branch has no one answer. Waiting until the round's end lost a verdict whenever an aggregator died. Waiting for a third of a pass
lost a branch in a fifth of the rounds of a deep strip with fades. So the gateway waits to the end only where it has measured fades.
A pass for a branch that was never heard mostly brought nothing, and took the time of the call that the verdict needed. It now runs only if two passes fit.

Detours are not free. On `field` the first rounds' breaks switch them on, and the 20 worst-off sensors spent 2,100 µC in place of 1,730, for no clear gain.

## Deaths
Most of `decay`'s loss came from starting a schedule whose aggregators had died while it was being sent.

| `decay` | coverage |
|---|---|
| 9301, with only the two changes to cells and backups, up to round 200 | 0.954 |
| With heirs and new seats, up to round 185 | 0.975 |
| And such a schedule is made again, with the first detours and the parcels' changes, rounds 20 to 199 | 0.997 |
| 9302, heirs and making again, rounds 20 to 179, without and with new seats | 0.936 and 0.988 |

No mend moves a sensor to another cluster, so labels keep their meaning. The price is that a cluster is a thin graph by itself, and some members get no new seat.

## A gateway without its folder
The guess was that it planned from the survey alone. It did, and it now orders a census first. But it also sent its installer's route to every sensor that
reported trouble under another schedule, and so took the working schedule apart. It now leaves a later schedule of its own alone.
On 600 sensors and two hosts, rounds 110 to 160 after the loss lacked 135 to 333 sensors, and now lack none, in one run.

## Smaller changes
- A cell's retries are spread over the band, and a backup cell in use is heard in all its slots. An earlier model gave each about 0.8 years on `field`. They were not scored again.
- Where a short round leaves seats without retries, the fallback gets all its sweeps. Rounds of 2 and 3 s are then whole. Rounds of 1 s lost a reading to the census.
- With 400 neighbours, all sensors chose the gateway as their parent, its cells did not fit, and nobody got a seat. Its cells are now limited. Such a mesh lost
  nine tenths for good, and now loses up to half for about four rounds of a new schedule.

## Scores
Coverage, share of raw and charge, over rounds 240 to 599. `storms` counts from round 120, and `decay` over its whole run. The later runs lack the last change,
by which a parcel is retried once before it makes way. `faults`, `hot` 9301 and `field` with fades lack up to three more. Fresh seeds have no earlier run to compare.

| site | before, seed 9301 | after, seed 9301 | after, a fresh seed |
|---|---|---|---|
| `hot` | 0.896, 31.4%, 10,400, to round 450 | 0.9971, 19.6%, 3,700, to round 583 | 0.9944, 19.6%, 3,800 |
| `steel` with lorries | | | 0.9982, 17.4%, 2,900 |
| `fades` | 0.977, 21.6%, 4,900 | | 0.9992, 21.3%, 3,800 |
| `steel` with fades | 0.967, 28.5%, 5,700 | | 0.9979, 27.8%, 4,300 |
| `field` with fades | | 0.9939, 21.1%, 4,100 | |
| `faults`, from round 0 and from 240 | 0.9986, to round 491 | 0.9999, to round 435 | |
| `decay` | 0.975 | | 0.989 |
| `storms` | 0.951 of the reachable | 0.947 of the powered | |

On `hot`, one and two `incomplete` rounds are nearly all of the loss. `steel` with lorries lost a branch in four rounds, without detours. Earlier runs on other
seeds gave it 0.9995 or more, so a loss there is not ruled out.

In the fault simulation, 89 of 90 seeds were whole again in time, shortly before the last changes. Seed 32 kept losing one or two sensors. No verdict was wrong.
A trace of 50 rounds of `field` with fades, on 2,000 sensors, passed an independent audit of the radio's rules.

## Independent scores

These are of the final firmware, on seeds from 5521 that nothing was tuned on, with every verdict checked. None was wrong. Cells are settled coverage, share of raw
and the worst-off sensor's years. The runs are single, of 360 to 840 rounds, so they understate life. Both columns play the same sites on the planned mesh.

| site | 0.3.0 | now |
|---|---|---|
| `fades` | 0.898, 23.5%, 1.4 | 0.9991, 21.6%, 1.5 |
| `steel` with fades | 0.953, 30.1%, 1.3 | 0.988, 29.3%, 1.2 |
| storms, two gateways | 0.870, 22.1%, 1.4 | 0.901, 19.8%, 1.7 |
| **storms, one gateway** | 0.957, 22.1%, 1.8 | **0.869, 30.2%**, 1.8 |
| `field` 5521 | 0.99995, 14.4%, 3.5 | 0.9998, 13.9%, 3.5 |
| `field` 5522 | 0.985, 15.4%, 2.2 | 0.9966, 13.6%, 3.2 |
| `decay` | 0.992, 22.0%, 2.0; 0.975 over the whole run | 0.989, 25.1%, 1.5; 0.990 over the whole run |
| `steady` | 1, 10.9%, 4.9 | 1, 10.8%, 4.7 |

Storms on one gateway got worse, and the cause is not traced. 0.3.0 had 11 `incomplete` and 51 refused rounds there, and now 77 are not exact.

Whole days are in `docs/mesh.md` at commit f6960c7. `hot` no longer collapses. But `steel` and its lorries cover 0.997 to 0.9995, where 0.3.0 gave 0.9988 to 0.9998
on other seeds. No day of 0.3.0 was played on these seeds, so a regression is likely and not shown. Nearly all of the loss is in 3 to 17 rounds a day that lack
a whole branch of 900 to 3,700 sensors, or are `incomplete`. On `steel` 5521 they are rounds 945, 1185, 1438, 2177, 2610, 2815, 2887, 2897, 2898, 2935 and 2936.
Trace those and the storms before anything below.

## What remains, and what to try
| cause, as traced | the likely way |
|---|---|
| An aggregator dies or reboots. If that falls between two passes, no call reaches its branch, and dear readings leave the round `incomplete`. If it falls earlier, its children's reports meet its members' values in the fallback, and calls along their trails are slow | Detours that end at the grandparent. Keep the trunk's top off sensors that often reboot |
| Under fades, 6 to 25 values a round are stuck in the fallback. On `fades` dozens of loads, mostly copies, collide within two hops of the gateway as the sweeps end | Let leftover values join the trunk at the first aggregator that they meet |
| Fades take 21 to 29% of raw. An earlier trace put nine points on backups and the fallback | Fewer copies from children that have only missed a confirmation |
| At 50% loss on all links, passes outlast their limits | Stretch a pass by the measured loss |
| A schedule takes 70 to 90 rounds on `steel`, and may start with up to 50 sensors lacking it. Short parcels from several senders meet in a hub's one cell | One way down to each hub for as long as parcels are under way, and one parcel for each receiver |
| `hot`'s trunk spends 3,500 to 5,000 µC, with summaries of 1.5 KB | Smaller summaries, and a measured `PASS_UC` |
| A rough start switches detours on where they are not needed | Count only breaks that heal by themselves |
| A gateway whose estimates are wrong does not measure again, and nothing has made waking faster | Order a census when a fresh schedule is strained |
