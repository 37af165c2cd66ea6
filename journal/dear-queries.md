# Dear queries, and telling them beforehand

At 06183f1 four queries fell near or below three years: 40 channels (3.7), a low threshold (2.7), `top = 500` (2.3) and
k = 1,000 (1.4). They were rebuilt on the mesh of `steady`, by editing its `site.toml`, so the sites may differ from those.

## Where the charge goes

In each, the bottleneck is the gateway's neighbour on shift. It pays about 1.1 µC for each byte of a summary, and 450 µC
besides. Radio figures are of rounds 8 to 23; the life is that of the six neighbours' mean.

| query | readings listed | bytes up, by pass | share of raw | years |
|---|---|---|---|---|
| threshold 0.5 in place of 6 | 1,117 | 1,700 and 1,500 | 14.1% | 5.6 |
| `top = 500` | 1,000 | 1,900 and 1,900 | 14.4% | 5.2 |
| k = 1,000, same thresholds | 6,000 | 2,900, 140 and 8,600 | 18.1% | 2.1 |
| 40 channels, same thresholds | 3,336 | 12,200 | 20.2% | 2.0 |

The guess was that k and the channels were dear in themselves. They are not: the length of the verdict is. A listed
reading needs a name of 13 bits, and the last two sites list most of the mesh. The same queries with thresholds that suit
them, without radios (`benchmarks.detection`'s paper mesh, with one branch):

| query | listed | µC a round on shift |
|---|---|---|
| `steady` as it is | 61 | 606 |
| k = 1,000, `top` alone | 30 | 812 |
| k = 1,000, thresholds 60 times as high | 299 | 1,466 |
| 40 channels, k = 5, thresholds 8 times as high | 120 | 4,168 |
| k = 1,000, same thresholds | 6,000 | 13,525 |

## What was tried, and changed nothing in the product

- **A better code for counts.** An ideal adaptive Poisson coder would save 4% of `drift`'s survey, and 14% of the low
  threshold's. Adaptive Rice codes saved nothing. That is too little for a range coder on every aggregator.
- **Finer or coarser surveys.** Buckets from D/3 to D/24 left the low threshold and `top = 500` within 0.1%.
- **D/4 on `drift`** saves 3 to 10% on shift now that there is one branch: 1,824, 1,831 and 1,813 µC fell to 1,654, 1,772
  and 1,633 over three stretches of 135 rounds. But a last pass, which may not guess the cut, would then
  [name most of the readings](dearest-rounds.md). A verdict's time was put before that gain.

One waste is left. Where a channel needs more than 2,048 names, the planner first pulls the values alone, and spends a
pass on a pull that the limit cuts short. That is a quarter of the bytes of the k = 1,000 site, which would still miss
three years without it. For a query that lists most readings, shipping them all is the better design.

## Telling them beforehand

`oddspan check` could have priced the planner's bytes by the cost model, in a second or two. That matches the gateway's
neighbours, but it knows nothing of a deep mesh's late rounds, of dense or bursty links, or of the sensors far out that
are the worst-off on an easy site. Its constants would also go stale with each change of the protocol. So `check` plays
a short trial of the real firmware. That takes 10 to 30 s for 6,000 sensors, and `--quick` leaves it out.

## On the planned mesh

The same edits to `steady`, seed 7101, with [shorter summaries](shorter-summaries.md) in their first form. Rounds are counted after 240 of warm-up. Every verdict was
checked, and all were exact, with a coverage of at least 0.99999. Each neighbour of the gateway carries the whole mesh in its shifts, so a run of under a day understates the life.

| query | bytes up | rounds | years | of raw |
|---|---|---|---|---|
| `top = 500` | 3,900 | 2,880 | 3.9 | 14.3% |
| threshold 0.5 in place of 6 | 3,200 | 480 | 1.7, where `top = 500` had 1.5 | 14.3% |
| 40 channels, k = 5, `top = 3`, thresholds 8 times as high | 2,700 | 1,200 | 3.7 | 13.4% |
| k = 1,000, thresholds 60 times as high | 1,570, without radios | | | |

With the thresholds left as they are, 40 channels and k = 1,000 list most of the mesh, which takes 10 to 13 KB. A relay can hold about 4.5 KB, and a round has time for three
passes, of which the last must decide. So in `check`'s trial, exact verdicts covered 6% of the sensors and none, and it says so. Grown trees decided both, and lasted two years.
Letting the trunk end at several of the gateway's neighbours would divide those bytes, as names grow with the sensors. That is not built.
