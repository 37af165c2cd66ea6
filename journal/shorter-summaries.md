# Shorter summaries

Summaries and calls were 55% of the charge of `drift`'s ring, half of that of `hot`'s worst hubs, and over a third of `steady`'s ring.

Figures without radios are from `python -m benchmarks.summaries`: five stretches of 100 rounds of each site's day, seed 7101, every verdict checked.
The constants were tuned on the same days. A charge is the cost model's, at a link that carries half of the mesh or all of it.

## Where the bytes were

| bytes of a whole mesh's round | names | values | counts | watched sensors | the pull |
|---|---|---|---|---|---|
| `traffic` | 432 | 154 | 11 | 35 | |
| `hot` | 27 | | 916 | 121 | 216 |

The guess had been that counts wanted a better code. On ordinary readings they are 2% of a summary, and the same 180 sensors are named in every round.
On `hot`, the outliers at the edges came twice: as watched readings, and again in the pull.

## Codes for a survey

`python -m benchmarks.alternatives.summary_codes` (at commit e8101b7), in bytes for the strain of half of the mesh. All but the first two are entropies, with no cost for lost state.

| | `hot` | `drift` | `traffic` | `steady` |
|---|---|---|---|---|
| Before | 487 | | | |
| **Counts by their rank about the median** | 474 | 474 | 132 | 138 |
| A range coder | 455 | 437 | 201 | 202 |
| Counts against the last round's | 439 | 424 | 100 | 101 |
| Counts against the mean of eight rounds | 418 | 413 | 80 | 82 |
| Each sensor's change of bucket | 897 | 777 | 893 | 779 |
| A model of each sensor, with two loads for each cluster | 569 | 274 | 575 | 273 |

A reading moves by more than a bucket in a round, so the last counts say little. They would save a tenth, and need a reference that both ends of a link
agree on through loss, detours and reboots. `traffic` and `steady` send no survey.

The model of each sensor nearly halves `drift` at half of the mesh, as an earlier model had found. But it grows with the sensors and a histogram hardly does,
so at `drift`'s worst-off sensor, which carries all 6,000, it would about tie. Lorries defeat it. None of these was built into the firmware.

## What was built

| µC at half of the mesh, and at all | `hot` | `drift` | `traffic` | `steady` |
|---|---|---|---|---|
| Before | 1,508, 2,078 | 1,467, 2,048 | 409, 736 | 394, 693 |
| Now, without regulars | | | 369, 624 | 340, 547 |
| **Now** | 1,375, 1,798 | 1,268, 1,634 | 321, 507 | 276, 416 |
| Calls a round, before and now | 1.02, 1.01 | 1.04, 1.01 | 0.038, 0.008 | 0.030, 0.036 |

These had room for 256 regulars. A trunk like `steel`'s has room for 175.

| change | by itself |
|---|---|
| **Regulars.** The plan lists the sensors that it keeps naming, with guesses. That is a predictor for each sensor whose state is the plan, so it cannot get out of step | 13 to 24% on `traffic` and `steady`. Nothing on `hot`, or below a twentieth of the mesh, where the longer plan costs as much |
| Each guess is corrected by the errors of the sensors before it | 1% |
| **Margins from the chance of a doubt** and the price of a pass, with fine buckets between values and coarse ones | 10 to 21% on `traffic` and `steady` |
| A survey names its edges | 5 to 6% on `hot` |
| Surveys of D/3 to D/7, in place of D/6 to D/12 | 0 to 1%. I had expected a quarter: the pull grows as fast as the survey shrinks. It is now D/4 to D/12 |
| A further pass is priced at 1.5 times the gateway's price, not at 220 µC | With coarser surveys, `hot` had begun to need 1.12 calls a round. It is 1.02 again |
| Full buckets near a crowd's edge are taken to hide fewer readings | Calls fell from 0.050 to 0.032 on `steady`, and from 0.018 to 0.006 on `traffic` |
| Only a drift that stands out is followed | `fresh tails` fell from 265 to 101 µC |

Eight further settings on `hot` all lay between 1,765 and 1,818 µC.

## No second pass on `hot`

A sparse place stays sparse for tens of rounds. Naming 490 readings and taking 480 values seemed to decide nine rounds in ten, for as many bytes as two passes.
That left out that every other place must still prove itself crowded, which takes buckets of D/6. As really played, such plans took 1,150 bytes at half of the mesh and
0.38 calls: 1,576 µC against 1,275. Where the top-n cut decides, for a third of the day, they would name over 1,100. The planner still drafts them, and takes one if a pass is dear enough.

So `hot` keeps its call. At half of the mesh about 680 bytes are the standing summary, whose counts are within 5% of their entropy, 240 the pull and its query, and 350 µC the pass.

## With radios

The firmware of 18c0ca65 with only the detector changed, rounds 240 to 1,079, single runs. No verdict was wrong. Any change reshuffles the schedules, so a tenth of a life is noise,
and so short a run understates it.

| before, and after | bytes at the gateway | the ring, µC | the 20 worst, µC | years | of raw |
|---|---|---|---|---|---|
| `drift` | 1,353, 1,008 | 748, 678 | 1,267, 1,175 | 4.4, 5.0 | 11.6%, 11.4% |
| `hot` | 1,668, 1,401 | | 2,012, 1,867 | 3.1, 3.2 | 16.9%, 16.1% |

An earlier form of the change gave `hot` 2.8 years and 2,017 µC. It took 42 µC off `steady`'s ring, and gave that site no more life over 600 rounds: 6.1 years against 6.4.
`storms` did not change: 65 rounds were not exact, against 64.

## What went wrong

- **Long plans lost readings in deep meshes.** A plan of four frames reached 73 of a chain's 100 hops, and each round's repair then took the time in which it could have reached the rest.
  The paper mesh cannot show that. A plan's length now follows the trunk's room. The watch list has no such bound, and a gateway's `plan_slots` still ignores the length.
- **A summary of 5.5 KB was lost whole**, so `top = 500` covered six sensors for four rounds. Plans now keep under 4,400 bytes if any can.
- **The logarithm of a place's radius** made even readings look unsafe everywhere, as dense moments widen its deviation. Its square root does not.
- **Thinned samples looked unsafe too,** and tripled the summaries of 1,000 gateways. Their history was also too short for any drift, and one round in 30 needed a second query.
  With both mended, no round of 80 needed one, and the leader's CPU is as before: 0.27 and 0.24 s a round on two seeds, against 0.27 and 0.26.
  But those summaries are longer: 432 and 444 bytes, against 401 and 311. Their coarse buckets leave the top-n cut twice the margin, and so many meshes can have no regulars.
- A normal deviation misses a convoy, so each past round also counts as one that may recur.
