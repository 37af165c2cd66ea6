# Detection: what to ask, and when

The worst-off sensors are a gateway's six neighbours. Each resends its branch's summary, and each further pass
costs it about 220 µC, against a budget of about 335 µC a round for ten years. So the design question was how to
make one pass decide a round, and what to do where it cannot.

Unless stated, figures are from `benchmarks/detection.py`: no radios, the real codecs and conductor, charge by
the cost model at the busiest branch, rounds 20 to 119. Constants were tuned on seeds 1 to 6 of the reference
sites. The two tables are means over seeds 101 to 103, at commit f850401. The losers are in
`benchmarks/alternatives/detection_rivals.py`. Only the opening of the 2007 paper was read, so `classic`
follows its outline, with this project's bounds and codecs.

## The rivals

`python -m benchmarks.detection rivals FOLDER...`, on `steady`:

|  | µC a round | dearest round | passes | bytes up | bytes down | new plans | cold µC |
|---|---|---|---|---|---|---|---|
| as built | 231 | 855 | 1.04 | 150 | 2 | 4 | 1,255 |
| classic | 1,011 | 2,454 | 2.00 | 480 | 39 | 45 | 1,275 |
| no standing plan | 682 | 696 | 2.00 | 285 | 36 | 0 | 1,228 |
| always name at once | 231 | 855 | 1.04 | 150 | 2 | 4 | 1,255 |
| always count, 2 buckets to D | 533 | 1,005 | 2.01 | 159 | 48 | 1 | 1,261 |
| always count, 4 buckets to D | 517 | 1,088 | 2.01 | 154 | 48 | 1 | 1,260 |
| always count, 12 buckets to D | 551 | 989 | 2.00 | 165 | 49 | 2 | 1,260 |
| always count, 24 buckets to D | 577 | 1,018 | 2.00 | 170 | 47 | 2 | 1,260 |
| counts do not saturate | 243 | 883 | 1.02 | 174 | 3 | 4 | 1,264 |
| drift not followed | 275 | 851 | 1.12 | 150 | 6 | 10 | 1,255 |
| a new plan whenever it is cheaper | 257 | 843 | 1.03 | 147 | 7 | 14 | 1,255 |
| half the margins | 232 | 841 | 1.05 | 139 | 3 | 5 | 1,258 |
| twice the margins | 252 | 932 | 1.01 | 188 | 1 | 2 | 1,254 |
| top-n cut never guessed | 231 | 855 | 1.04 | 150 | 2 | 4 | 1,255 |

On `drift`:

|  | µC a round | dearest round | passes | bytes up | bytes down | new plans | cold µC |
|---|---|---|---|---|---|---|---|
| as built | 987 | 1,216 | 2.00 | 545 | 80 | 1 | 2,107 |
| classic | 2,793 | 3,328 | 2.00 | 2,091 | 32 | 44 | 3,065 |
| no standing plan | 1,739 | 2,966 | 3.40 | 821 | 128 | 0 | 2,094 |
| always name at once | 1,387 | 2,203 | 1.04 | 1,169 | 16 | 7 | 2,228 |
| always count, 2 buckets to D | 1,318 | 2,078 | 2.12 | 708 | 153 | 7 | 2,108 |
| always count, 4 buckets to D | 1,118 | 1,944 | 2.01 | 580 | 151 | 3 | 2,107 |
| always count, 12 buckets to D | 994 | 1,227 | 2.00 | 546 | 87 | 0 | 2,107 |
| always count, 24 buckets to D | 1,058 | 1,342 | 2.00 | 610 | 68 | 1 | 2,107 |
| counts do not saturate | 991 | 1,224 | 2.00 | 551 | 81 | 1 | 2,116 |
| drift not followed | 987 | 1,216 | 2.00 | 545 | 80 | 1 | 2,107 |
| a new plan whenever it is cheaper | 1,059 | 1,769 | 2.02 | 550 | 96 | 18 | 2,107 |
| half the margins | 986 | 1,245 | 2.00 | 540 | 83 | 1 | 2,107 |
| twice the margins | 996 | 1,223 | 2.00 | 552 | 84 | 1 | 2,107 |
| top-n cut never guessed | 1,008 | 1,355 | 2.00 | 553 | 89 | 1 | 2,124 |

- **One pass or two.** Neither wins everywhere: naming at once is 231 against 517 on `steady`, and 1,387 against
  994 on `drift`. The planner drafts both and rehearses them, and matches the better one on each.
- **Bucket width.** The expectation was a quarter to a half of the deciding distance D. On `drift` the best is
  about a twelfth. An upper bound overshoots by up to a bucket, so wide buckets put hundreds of readings in doubt;
  each then costs a 13-bit name, and each run of them lengthens the query, which the same relay carries. The
  first planner tried only 2, 3 and 4 buckets to D, and cost 1,077 (seed 1). Three buckets were later
  [dropped](dearest-rounds.md).
- **Saturating at k + 1** saves 24 bytes and 12 µC on `steady`, and next to nothing on `drift`.
- **Saturating lower**, so that the branches' counts add up to the proof, saved 7 µC at half of k + 1 and 10 µC
  at 0.3 of it (tuning seeds; `CAP_PART` at commit e6deb81). It would fail in every round wherever one crowd
  lives in one branch, which the station cannot see. It was removed.
- **Guessing the top-n cut** from scattered readings, in place of the proved lower bound, saves 21 µC on `drift`
  and passes stayed at 2.00 a round. It is never used for a last pass.

## The first plan missed half its rounds

With margins of about one standard deviation of a count, `steady` took 1.53 passes a round and 412 µC (seed 1).
Printing the buckets in doubt showed that nearly all were outliers that had been named, but whose k-th neighbour
had slid out of the values zone. The margin had been spent in the wrong place: a value costs about 6 bits, and a
name over 20.

| change (tuning seeds) | µC | passes |
|---|---|---|
| names 1.2, values 1.2 deviations | 304 | 1.20 |
| names 1.2, values 2.4 | 248 | 1.06 |
| names 2.4, values 2.4 | 258 | 1.07 |
| names 1.2, values 2.4, and 32 rounds of history carried 30 rounds along each crowd's drift | 229 | 1.03 |

After that the optimum is flat: ten further settings all lay between 224 and 229. One frame a round was not
reached; a branch averages 150 bytes. Over a whole day of `steady` (2,880 rounds, seed 104) the charge was 218 µC,
with 1.02 passes and 71 new plans.

## Limits belong to the link

A stale plan that names "the empty places" names thousands of readings after a step change. The limits on names,
distinct values and counts are applied when a summary is encoded and not when it is merged, so they bound each
link, and the gateway passes on all that its branches sent. Widening buckets by doubling until they fit also
gave the cold start for nothing: one zone over the whole 32-bit range. No min/max pass and no geometric outer
buckets were needed. In 2,000 random cases (crowds of any size, k to 50, n to 200, five rounds each with the
readings mirrored, shuffled and shaken), the worst round took 1 pass in 1,087, 2 in 900 and 3 in 13.

Asking for only the k nearest values of a dense neighbour was not built: every branch would send its own k, and
a values zone with a limit already bounds that case.

## What unlike data broke

| workload | fault | before | after |
|---|---|---|---|
| `wide threshold` | A margin of 0.3 D reached far into a sharp-edged crowd, so one pass never paid. A second draft now stops at 4(k + 1) readings | 545 µC | 92 µC |
| `fresh tails` | Mended by the same edit | 463 µC | 136 µC |
| `uniform`, 24,000 sensors, one gateway | A pull that a limit cuts short looks cheap and decides nothing, so the model kept choosing it; and thinning the rehearsal made dense places look sparse | 4 passes, 6,600 bytes | 2 passes, 1,870 bytes |
| `40 channels` | A review took two seconds under the profiler, while the trunk waited for its Finish. Routine reviews now run after it | | |

These are from seed 1. Still dear: `uniform` with many gateways. At 600,000 sensors a follow-up query is 9 KB,
as every gateway gets every zone, so the model prefers naming everything, at 3 KB a branch.

## The cost model against what was sent

`python -m benchmarks.detection model`, 100 passes each, in bytes a branch:

| readings | query | predicted | sent | mean error |
|---|---|---|---|---|
| `steady` | standing plan | 144 | 159 | 15 |
| `drift` | standing plan | 435 | 448 | 13 |
| `drift` | follow-up | 91 | 90 | 7 |
| `uniform` | follow-up | 198 | 198 | 10 |
| `jumping` | standing plan | 147 | 148 | 28 |

Standing plans are under-predicted by up to a tenth. The cause was not traced.

Against the simulator's meters (seed 101, rounds 20 to 79, the mesh as of commit f850401), as the mean of the
gateway's six neighbours. The model was given the bytes that they really sent:

| site | protocol | bytes up | model, µC | metered radio, µC |
|---|---|---|---|---|
| `steady` | detector | 160 | 220 | 465 |
| `drift` | detector | 546 | 971 | 1,303 |
| `steady` | classic | 429 | 797 | 1,190 |
| `drift` | classic | 2,126 | 2,677 | 4,700 |

The model leaves out a fixed cost of about 250 µC, which changes no choice. It predicts the step from `steady` to
`drift` as 751 µC, and the meters show 838. For summaries of twenty frames it is far too low, so it errs towards
large pulls.

## The costs that the manual gave at e8101b7

These come from a mesh without radios: 6,000 sensors in six branches, rounds 20 to 119, every verdict checked
against the centralized one. Charge is the cost model's, at the busiest branch, and leaves out sampling, sleep
and the link layer's fixed costs. In the real mesh, the relay on shift carries all six. Bytes up are a branch's mean. `harness/workloads.py` defines the readings;
unless the name says otherwise, k is 10, d is 60 steps and n is 20.

```
python -m benchmarks.detection workloads
```

|  | µC a round | dearest round | passes | bytes up | bytes down | new plans | cold µC |
|---|---|---|---|---|---|---|---|
| 4 modes | 123 | 471 | 1.00 | 89 | 0 | 1 | 1,149 |
| 40 modes | 555 | 1,012 | 1.00 | 446 | 2 | 1 | 2,302 |
| k 1 | 334 | 657 | 1.01 | 258 | 2 | 2 | 1,732 |
| k 50 | 193 | 198 | 1.00 | 131 | 0 | 0 | 1,148 |
| n 200 | 540 | 552 | 1.00 | 422 | 0 | 0 | 1,987 |
| threshold only | 123 | 471 | 1.00 | 89 | 0 | 1 | 1,149 |
| uniform | 1,136 | 1,560 | 2.00 | 637 | 101 | 3 | 2,849 |
| heavy tails | 247 | 521 | 1.00 | 192 | 0 | 1 | 1,252 |
| fresh tails | 99 | 700 | 1.02 | 61 | 1 | 1 | 1,100 |
| coarse steps | 76 | 82 | 1.00 | 41 | 0 | 0 | 949 |
| all equal | 61 | 61 | 1.00 | 20 | 0 | 0 | 929 |
| even grid | 1,171 | 1,456 | 2.00 | 769 | 10 | 1 | 2,093 |
| wide threshold | 77 | 80 | 1.00 | 38 | 0 | 0 | 1,087 |
| low threshold | 1,318 | 1,620 | 2.00 | 798 | 88 | 3 | 2,685 |
| 40 channels | 895 | 1,932 | 1.13 | 730 | 21 | 4 | 3,176 |
| step change | 140 | 902 | 1.01 | 98 | 1 | 2 | 1,149 |
| fast ramp | 583 | 1,123 | 2.00 | 201 | 30 | 2 | 1,149 |
| random walk | 499 | 1,316 | 1.82 | 168 | 29 | 7 | 1,144 |
| jumping | 567 | 576 | 2.00 | 195 | 28 | 0 | 1,147 |
| convoys | 253 | 716 | 1.12 | 147 | 3 | 0 | 1,409 |

`python -m benchmarks.detection sites FOLDER` gives the same row for your own site, and `model FOLDER` compares
predicted bytes with those sent. `python -m benchmarks.summaries FOLDER` gives the bytes along one trunk.

The station's CPU time, in three or four runs on one core of a 32-core Xeon at a load average of 11 to 48
(`python -m benchmarks.detection scale`, and `scale uniform --sensors 600000`):

| readings | sensors | gateways | a planned round | a cold round |
|---|---|---|---|---|
| 4 modes | 6,000,000 | 1,000 | 0.2 to 0.8 s, and up to 0.7 s after it to review the plan | 1.1 to 1.3 s |
| uniform | 600,000 | 100 | 2.3 to 4.3 s | 14 to 18 s |
