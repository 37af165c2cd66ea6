# The mesh's scores for 0.3.0

Each row is one `oddspan run` of a [reference site](../docs/measurements.md#reference-sites), with default settings, at fa658dd. The lengths are those of
[the earlier table](planned-mesh.md#scores). A cell is settled coverage, share of raw and the worst-off sensor's years. No verdict was wrong.
"Earlier" is that table's figure for the same mesh: 5b05740 for grown trees, and 9a225f8 for `steel`, which gets the planned one.

| site, seed | earlier | fa658dd | rounds not exact |
|---|---|---|---|
| `field`, 1 | 0.99996, 15.8%, 6.5 | 0.99995, 16.0%, 5.4 | 0 |
| `field`, 2 | 0.9982, 17.2%, 4.3 | 0.9996, 17.9%, 3.6 | 0 |
| `field`, 3 | 0.99992, 16.9%, 4.0 | 0.9998, 17.5%, 4.5 | 1 |
| `steel`, 1 | 0.99972, 16.5%, 2.1 | 0.9978, 17.3%, 3.2 | 1 |
| `steel`, 2 | 0.99955, 15.0%, 2.2 | 0.9986, 15.9%, 2.9 | 0 |
| `steel`, 3 | 0.989, 13.6%, 2.4 | 0.989, 14.5%, 3.0 | 6 |
| `steel-fades`, 1 | 0.912, 40.8%, 1.2 | 0.943, 36.1%, 1.5 | 2 |
| `steady`, 1 | 1, 11.9%, 8.5 | 1, 11.9%, 8.5 | 0 |
| `drift`, 1 | 1, 13.4%, 6.4 | 1, 13.4%, 6.4 | 0 |
| `faults`, 1 | 0.99997, 14.1%, 6.3 | 0.9979, 14.2%, 5.7 | 1 |
| `fades`, 1 | 0.99946, 16.2%, 2.2 | 0.9993, 16.4%, 2.2 | 0 |
| `field-fades`, 1 | 0.922, 42.5%, 1.0 | 0.888, 45.0%, 1.3 | 14 |
| `decay`, 1 | 1, 12.6%, 5.8 | 1, 12.6%, 5.3 | 0 |
| `outage`, 1 | 0.990, 16.3%, 4.6 | 0.990, 16.2%, 4.6 | 240, in the outage |
| `outage-2`, 1 | 0.9954, 15.2%, 1.4 | 0.9954, 15.2%, 1.4 | 0 |

`faults` and `steel` 1 each lose one round that ends with readings in doubt, which is nearly all that they lose. `faults` scores the same with 0914620
undone. The causes of those two rounds, and of the lower coverage of `field-fades` and `steel` 2, were not traced. Shorter lives on grown trees are
like those measured for [the further beacons](bugs/one-working-link-slow-to-rejoin.md).

## After the two fixes of beacons

These are the fixes for [added sensors](bugs/many-added-sensors-join-slowly.md) and for [a mesh that was long blind](bugs/long-blind-planned-mesh-woke-slowly-open.md).
`steel-fades` gives 0.949, 35.7% and 1.3 years. `field-fades` was not played to its end. In the other 13 runs, `radio.csv` is the same to the byte.

## After the takeover

[The first attempt](bugs/planned-standby-never-took-over.md) changed only the planned mesh, and was undone. A first form also sent a sensor straight to its only gateway, after it had overheard
a hail over a link that the planner leaves out. That form scored as follows.

| site, seed | first form | rounds not exact |
|---|---|---|
| `steel`, 1 | 0.9999, 17.1%, 3.5 | 0 |
| `steel`, 2 | 0.986, 16.8%, 2.4 | 1 |
| `steel`, 3 | 0.9997, 14.4%, 2.8 | 0 |
| `steel-fades`, 1 | 0.920, 38.8%, 1.1 | 3 |

Two rows were worse, so the rule was made to need a second gateway, and no new rule applied to a site with one and no revision. The full rows were not played again.
The first 50 rounds of `steel-fades` give the same bytes and coverage as before the fix.

## After the mends of plans and post

These are the fixes for [plans](bugs/deep-mesh-never-agreed-on-a-plan.md) and for [post](bugs/post-swallowed-a-query.md). Only `field` was scored, and the short runs
were played with [a further change](bugs/mesh-repairs-open.md) that was then taken out: pricing a search by its true length.

| seed | before: coverage, share of raw, years | rounds not exact | with all three | rounds not exact |
|---|---|---|---|---|
| 1 | 0.9997, 15.9%, 6.6 | 0 | 0.9979, 17.1%, 4.7 | 0 |
| 2 | 0.9994, 17.8%, 4.2 | 0 | 0.9996, 17.8%, 3.8 | 0 |
| 3 | 0.9984, 17.5%, 3.7 | 1 | 0.9966, 18.3%, 4.5 | 2 |

The two fixes alone were played for about 300 rounds of each seed. They lost exactly as many readings as before, and seeds 1 and 2 sent the same share.
But so did all three changes, so it is not known whether the worse rows come from the pricing, the fixes or chance. The fault simulation passed seeds 0 to 26.

## After the deputy

These have [the takeover that was kept](bugs/planned-standby-never-took-over.md), and [fewer mends](bugs/planned-trunk-mended-before-it-was-in-place.md). "Before" is from the sections above,
and was not played again. No verdict was wrong. Any change of a frame sends a run another way, so single rows say little, but three of the four lives are shorter.

| site, seed | before | now | rounds not exact, before and now |
|---|---|---|---|
| `steel`, 1 | 0.9978, 17.3%, 3.2 | 0.9993, 17.3%, 2.7 | 1, 0 |
| `steel`, 2 | 0.9986, 15.9%, 2.9 | 0.9991, 16.0%, 2.7 | 0, 0 |
| `steel`, 3 | 0.989, 14.5%, 3.0 | 0.9994, 14.1%, 3.2 | 6, 0 |
| `steel-fades`, 1 | 0.949, 35.7%, 1.3 | 0.945, 35.2%, 1.2 | not recorded, 2 |

## All of those together

Short runs of seed 7301, at 487b3af and at e6948e0. No verdict was wrong.

| site | before: settled coverage, share of raw, years | now |
|---|---|---|
| `steady` | 1, 11.4%, 9.2 | the same |
| `drift` | 1, 12.4%, 6.9 | the same |
| `faults` | 0.99996, 13.3%, 6.0 | the same |
| `fades` | 0.9995, 15.4%, 2.7 | 0.9995, 15.3%, 2.7 |
| `decay` | 1, 12.1%, 5.0 | 1, 12.1%, 5.1 |
| `outage` | 0.980, 15.3%, 4.5 | the same |
| `outage-2` | 0.993, 14.1%, 1.4 | 0.989, 16.2%, 1.4 |

The last row lost one more round. On seeds 7302 to 7304 it has the same coverage before and after, and shares within 0.1 of a point.

## Days on fresh seeds

In [the manual's table](../docs/measurements.md#reference-sites), `field` was played at db56c4d and the rest at 14f365e. The three sections above have what changed in between.
That of `steel`, which the manual gave, was played with the fixes of the next section. At db56c4d its seeds gave 0.997 to 0.9997, 15.0 to 15.8%, and 3.8 to 4.5 years.
At 14f365e, seeds 7301 to 7303 gave `field` 0.992 to 0.999, 16.8 to 19.6%, and 4.1 to 6.3 years; and `steel` 0.993 to 0.9996, 14.6 to 16.4%, and 3.8 to 4.5.
Earlier days, before the fixes of beacons: `field` 0.996, 17.1%, 6.0 years; `steady` 1, 11.2%, 12.4; four of `steel` 0.995 to 0.9995, 15.6 to 17.2%, 3.8 to 4.4.

## After dead ways were put last

Short runs at db56c4d, and with the fixes for [a few deaths](bugs/planned-few-deaths-cost-hours-open.md) and [far letters](bugs/letters-never-reach-the-far-end.md). No verdict was wrong.

| site, seed | before: settled coverage, share of raw, years | now | rounds not exact, before and now |
|---|---|---|---|
| `steel`, 3401 | 0.9995, 16.9%, 3.4 | 0.99997, 16.7%, 3.4 | 0, 0 |
| `steel`, 3402 | 0.9976, 16.7%, 3.0 | 0.9990, 15.5%, 3.0 | 1, 0 |

`steel-fades` was not played with them. Grown trees change only where there is a revision: 80 rounds of `field` give the same `radio.csv` to the byte.

## The reference sites at 0.2.0

The share of `outage` here is not comparable with later ones, which are under half of it.

Each run is `oddspan run SITE --out DIR --warmup N`, on a seed that nothing was tuned on. Coverage is of the sensors that
had power and a path, and a round that is not exact counts as nothing. Only "whole run" and the count of `incomplete`
rounds, summed over the seeds, include the warm-up. `packed` is the best rival: it ships every reading, tightly coded, over the same
links and with the same shifts. It played the detector's first seed. A worst round is n/a where one covered almost nobody.

### Long runs

Relays work in shifts, and the gateway's six neighbours take 576 rounds for one rotation. These runs are one,
three or five rotations, after a warm-up of 20 rounds, or 40 on `field`. Only 2,880 rounds are a whole day. Shorter runs
understate life: the same seed of `steady` gives 12.4 years over 1,748 rounds and 13.4 over the day.

| site | seeds | rounds | worst-off life, years | coverage | `incomplete` | share of raw | worst round | p99, s |
|---|---|---|---|---|---|---|---|---|
| `field` | 2 | 1,768 | 4.3 to 5.4 | 0.990 to 0.991 | 19 | 19.2 to 20.5% | n/a | 27.7 to 28.9 |
| `field` | 1 | 616 | 4.0 | 0.997 | 1 | 19.4% | 43.1% | 27.0 |
| `field`, `packed` | 1 | 616 | 1.7 | 0.991 | 0 | 24.9% | 87.2% | 29.6 |
| `steady` | 1 | 2,880 | 13.4 | 1 | 0 | 11.8% | 16.5% | 10.2 |
| `steady` | 2 | 1,748 | 11.3 to 12.4 | 1 | 0 | 11.4 to 11.8% | 17.7% | 10.3 to 10.6 |
| `drift` | 1 | 1,748 | 8.9 | 1 | 0 | 12.5% | 17.3% | 13.7 |
| `drift`, `packed` | 1 | 1,748 | 5.0 | 0.99992 | 0 | 13.3% | 27.1% | 18.8 |
| `faults` | 1 | 1,748 | 11.6 | 0.99998 | 0 | 12.0% | 25.7% | 15.8 |
| `fades` | 1 | 1,748 | 5.2 | 0.998 | 2 | 15.7% | 30.8% | 24.1 |
| `steady`, 24,000 sensors | 1 | 596 | 4.9 | 0.9997 | 0 | 11.7% | 18.0% | 14.6 |

Under the detector the median sensor lasts 12 years on `field`, and 15 to 18 on the others.

### Short runs

| site | seeds | rounds, warm-up | coverage | whole run | `incomplete` | share of raw | worst round | p99, s |
|---|---|---|---|---|---|---|---|---|
| `field` | 10 | 120, 40 | 0.987 to 0.99999 | 0.972 to 0.99993 | 6 | 15.2 to 20.0% | 29.6% | 16.5 to 25.7 |
| `field`, `packed` | 1 | 120, 40 | 0.99998 | 0.991 | 0 | 18.9% | 22.7% | 19.4 |
| `steady` | 5 | 120, 20 | 1 | 1 | 0 | 11.2 to 11.9% | 16.1% | 9.2 to 10.0 |
| `steady`, `packed` | 1 | 120, 20 | 1 | 1 | 0 | 13.8% | 24.5% | 8.4 |
| `drift` | 5 | 120, 20 | 1 | 1 | 0 | 12.5 to 13.1% | 17.1% | 11.3 to 13.8 |
| `drift`, `packed` | 1 | 120, 20 | 1 | 1 | 0 | 13.7% | 24.6% | 8.0 |
| `faults` | 10 | 120, 20 | 0.979 to 0.99999 | 0.983 to 0.99999 | 2 | 13.1 to 15.0% | 32.0% | 15.7 to 28.7 |
| `fades` | 5 | 120, 20 | 0.9994 to 0.9996 | 0.991 to 0.9996 | 1 | 14.5 to 15.2% | 20.0% | 19.6 to 22.2 |
| `decay` | 5 | 360, 130 | 1 | 0.9994 to 0.99996 | 0 | 11.7 to 12.6% | 17.9% | 10.0 to 11.0 |
| `outage` | 4 | 360, 20 | 0.979 to 0.989 | 0.983 to 0.991 | 2 | 34.6 to 36.2% | n/a | 30.0 |
| `outage`, two gateways | 4 | 240, 20 | 0.993 to 0.995 | 0.993 to 0.995 | 3 | 14.4 to 14.9% | 53.8% | 18.2 to 20.1 |

On one seed each of `field`, `steady`, `drift`, `faults` and `fades`, every use of a radio was audited too, from `--trace`.

### What is missed

- **On `field`, both ten years and a coverage of 99.99% are missed.** Eight short runs in ten reach that coverage, but the long ones
  lose 0.9% of their readings. Several times a day thousands of sensors go unreached, and the worst such spell took 19 rounds to mend.
  The worst-off sensors are not the gateway's neighbours, which last over 8 years in those runs.
- **`field` has no margin under 20% of raw.** One of its two long runs passed it, and so did a third of their rounds.
- **`drift`** lasts 1.8 times as long as under `packed`. The aim was twice, and 9 years.
- **`fades`** aimed at 6 years and a coverage of 0.999. Its long run missed both. Fades together with a wrong survey leave most of the mesh unreached.
- **`faults`** aimed at 0.9995 with no `incomplete` round. Nine short runs in ten met that. On **`decay`** two in four reached 0.9995 over the whole run.
- **`outage`** aimed at 6 years. Its 360 rounds give 4.8 to 5.1.
- **24,000 sensors on one gateway** aimed at 9 years. One rotation gives 4.9, which `run` projects to 9.0 over a day. A change
  of shift leaves up to 1,300 sensors unreached for a round.

## After the rules for late branches and for rest

These are short runs of `oddspan run`, 600 rounds or 840 for `traffic`, before and after [the rules for late and lost branches](lost-branches.md) and [those for a gateway's outage](resting-without-a-gateway.md).
A cell is coverage with the warm-up, share of raw, the worst-off sensor's years, and `incomplete` rounds. Short runs understate life. No verdict was wrong, and no whole day was played.
The outage's faults were found in the run of `storms` on this seed, so that row is no independent check.

| site, seed | at 1ce651b1 | at 74a3b8eb |
|---|---|---|
| `traffic`, 4101 | 0.99998, 14.7%, 4.3, 0 | 0.9996, 14.7%, 4.2, 0 |
| `traffic`, 4102 | 0.9988, 17.0%, 4.5, 1 | 0.9994, 16.9%, 4.6, 0 |
| `traffic`, 4103 | 0.99995, 16.0%, 4.4, 0 | 0.99992, 15.7%, 4.6, 0 |
| `steel-fades`, 4101 | 0.9957, 20.5%, 2.3, 2 | 0.99987, 19.3%, 2.3, 0 |
| `rough`, 4101 | 0.9960, 23.5%, 1.6, 1 | 0.9983, 23.2%, 1.5, 0 |
| `shallow`, 4101 | 0.9998, 28.7%, 3.8, 0 | 0.9998, 29.9%, 3.0, 0 |
| `storms`, 4101 | 0.918, 33.2%, 1.8, 15 | 0.981, 20.0%, 3.1, 2 |
| `storms-2`, 4101 | 0.981, 19.9%, 2.4, 4 | 0.978, 20.6%, 2.8, 8 |

Three rows are worse, and none was traced. `shallow` sends more, and its worst-off sensor lasts a fifth less in this one run.
`traffic` 4101 lacks 1,855 sensors in one round of its warm-up. `storms-2` has no `incomplete` round in its storms any more, where it had three,
but six running just after the jammed zone has passed a gateway, where it had one.

## With the second sweep

These are short runs: 840 rounds of `traffic`, and 600 of the others. Each verdict was checked, and none was wrong. A cell is coverage, share of raw, the worst-off sensor's years and the rounds that were not exact.
The second column has both the trunk of 0d49d845 and [the second sweep of the cells](mesh-cells.md). Short runs understate life.

| site, seed | 1ce651b1 | with both |
|---|---|---|
| `traffic`, 4101 | 0.99998, 14.7%, 4.3, 0 | 0.99958, 12.0%, 4.1, 0 |
| `traffic`, 4102 | 0.99877, 17.0%, 4.5, 1 | 0.99963, 14.0%, 4.1, 0 |
| `traffic`, 4103 | 0.99995, 16.0%, 4.4, 0 | 0.99993, 12.9%, 4.6, 0 |
| `shallow`, 4101 | 0.99984, 28.7%, 3.8, 0 | 0.99973, 24.2%, 4.3, 0 |
| `steel-fades`, 4101 | 0.9957, 20.5%, 2.3, 2 | 0.9996, 16.1%, 2.5, 0 |
| `rough`, 4101 | 0.9960, 23.5%, 1.6, 1 | 0.9985, 19.0%, 2.0, 0 |
| `storms`, 4101 | 0.918, 33.2%, 1.8, 65 | 0.981, 18.9%, 3.2, 52 |
| `storms-2`, 4101 | 0.981, 19.9%, 2.4, 4 | 0.988, 18.5%, 3.0, 0 |

On `storms` the only gateway is off for 50 rounds.

## Less listening, frequencies and rations

These changes were kept on the strength of ledgers, and scored only afterwards. Together they lost coverage on every site below, and two sites became worse than at 0.4.1.
Each cell is one short run: coverage with the warm-up, share of raw and years. No verdict was wrong.

| seed 4101 | 1ce651b1 | with the second sweep | and less listening, 72eb63ad | and frequencies, 651eb491 | and rations and side aggregators, 485508d1 | with later fixes, 2c98d2ff |
|---|---|---|---|---|---|---|
| `steel-fades` | 0.9957, 20.5%, 2.3 | 0.9996, 16.1%, 2.5 | 0.9992, 16.4%, 2.6 | 0.9995, 16.5%, 2.1 | 0.986, 20.0%, 2.3 | 0.9990, 20.5%, 2.25 |
| `rough` | 0.9960, 23.5%, 1.6 | 0.9985, 19.0%, 2.0 | | | | 0.9947, 25.3%, 1.6 |
| `shallow` | 0.9998, 28.7%, 3.8 | 0.9997, 24.2%, 4.3 | | | | 0.9991, 23.6%, 3.8 |
| `storms` | 0.918, 33.2% | 0.981, 18.9% | | | | 0.971, 20.5% |
| `storms-2` | 0.981, 19.9% | 0.988, 18.5% | 0.969, 19.2% | 0.986, 18.6% | 0.967, 20.7% | 0.957, 20.9% |

Another seed showed the same. Here a cell ends with the µC a round of the worst and of the 20 worst. The last column has [bounded prices](rations-and-side-aggregators.md#what-lost-in-bad-weather).

| seed 5101 | with the second sweep, e80f99d3 | 651eb491 | 2c98d2ff | 6c0bca74 |
|---|---|---|---|---|
| `steel-fades` | 0.9994, 19.4%, 2,621, 2,230 | 0.9997, 19.0%, 2,710, 2,124 | 0.9991, 22.6%, 2,533, 2,170 | 0.9998, 19.4%, 2,566, 2,052 |
| `rough` | 0.9992, 21.7%, 3,203, 2,671 | 0.9968, 22.3%, 2,952, 2,370 | 0.9905, 28.1%, 4,045, 3,056 | 0.9982, 22.2%, 2,955, 2,524 |
| `storms` | 0.984, 21.6%, 2,661, 2,010 | 0.985, 21.3%, 2,446, 1,804 | 0.974, 23.0%, 2,330, 1,945 | |
| `storms-2` | 0.991, 16.5%, 2,588, 1,902 | 0.978, 17.2%, 2,597, 2,020 | 0.980, 18.5%, 2,844, 2,059 | |
| `shallow` | 0.99994, 21.8%, 1,599, 1,371 | 0.99991, 21.6%, 1,842, 1,319 | 0.99994, 20.8%, 1,558, 1,302 | |
| `traffic` | 0.99997, 14.3%, 1,567, 1,346 | 0.99985, 14.7%, 1,573, 1,258 | 0.99986, 14.6%, 1,380, 1,212 | |

On whole days the rations and steeper prices did lengthen life on `traffic`, at a cost in coverage and bytes. A cell is coverage, share of raw, years, and the µC of the worst and of the 20 worst.

| a day | e80f99d3 | 651eb491 | 2c98d2ff |
|---|---|---|---|
| `traffic`, 5101 | 0.99995, 14.6%, 6.4, 1,072, 1,010 | 0.9998, 15.1%, 6.7, 1,020, 916 | 0.9994, 15.6%, 7.2, 949, 852 |
| `traffic`, 5102 | | 0.9998, 13.2%, 7.1, 963, 874 | 0.9996, 13.7%, 7.7, 886, 810 |
| `field`, 5101 | | 0.9983, 11.4%, 7.65, 896, 673 | 0.9975, 11.3%, 7.3, 933, 687 |

With bounded prices and no side aggregators, at 6c0bca74, the day of `traffic` 5101 gave 0.99985, 14.9%, 7.4, 925 and 840.
