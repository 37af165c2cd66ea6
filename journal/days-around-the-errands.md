# Whole runs before and after the changes for speed

## The problem
[Errands](errands.md), [the verdict's time](time-for-the-verdict.md) and [the cells](shallow-bytes.md) were each judged by forks or ledgers. Only checked runs on seeds that nobody has tuned to show what they give together.

## Before
These are checked runs of 4a966edf, by [the manual's method](../docs/measurements.md#method). No verdict was wrong. Coverage is after the warm-up.

| site | seed | coverage | of raw | years | not exact |
|---|---|---|---|---|---|
| `traffic` | 21101 | 0.99983 | 13.0% | 7.35 | 0 |
| | 21102 | 0.99956 | 12.5% | 6.52 | 0 |
| | 21103 | 0.99989 | 12.9% | 7.46 | 0 |
| `field` | 21101 | 0.99996 | 11.0% | 7.49 | 3 |
| | 21102 | 0.99979 | 11.7% | 7.18 | 1 |
| `steady` | 21101 | 1 | 9.6% | 11.18 | 0 |
| `shallow` | 21101 | 0.99952 | 22.4% | 7.38 | 0 |
| | 21102 | 0.99987 | 23.9% | 7.81 | 0 |

Three more were stopped early and not checked. After round 0, `hot` had 5 rounds that were not exact in 2,374, and 3 in 2,303. `rough` had 1 in 2,111.

## After
**No whole day has been played on the final firmware.** A day took 100 minutes on the shared machine, and eight changes were taken back after the last days had begun.
These are those days, of ad86d4d2. No verdict was wrong.

| site | seed | coverage | of raw | years | not exact |
|---|---|---|---|---|---|
| `traffic` | 21101 | 0.99989 | 12.9% | 7.82 | 0 |
| | 21102 | 0.99961 | 12.3% | 7.13 | 0 |
| | 21103 | 0.99988 | 12.7% | 7.83 | 0 |
| `field` | 21101 | 0.99993 | 11.0% | 6.95 | 2 |
| | 21102 | 0.99924 | 11.5% | 7.17 | 1 |
| `steady` | 21101 | 1 | 9.7% | 11.08 | 0 |
| `shallow` | 21101 | 0.99973 | 22.3% | 7.77 | 0 |
| | 21102 | 0.99987 | 23.6% | 7.51 | 0 |

On `traffic`, the 20 worst-off sensors pay 3 to 4% less. `field` did worse on both seeds.

Two further days of `field` were played at 4a966edf and at e341a6eb, which has none of the changes that were taken back:

| seed | coverage | years | not exact |
|---|---|---|---|
| 31101 | 0.99927, then 0.99982 | 7.12, then 6.52 | 0, then 1 |
| 31102 | 0.99985, then 0.99989 | 6.45, then 6.61 | 0, then 0 |

So the mean life of the four seeds fell from 7.06 to 6.81 years. Luck moves one day by half a year, so that may be chance, but the errands show no gain on this site.

The sagging bridge is short enough. Cells are coverage from round 0, rounds that were not exact, and the share of raw.

| seed | 4a966edf | with [the rules for weakening links](weather.md) | without them, at 76f3175a |
|---|---|---|---|
| 21101 | 0.877, 17, 41% | 0.899, 17, 37% | 0.863, 22, 44% |
| 21102 | 0.905, 26, 41% | 0.964, 13, 30% | 0.944, 14, 33% |

So the changes that stayed show no sure gain in a sag, and the target of 0.98 is far off. The rules for weakening links did a little better on these two seeds, and much worse on the two on which they were taken back.
Two seeds cannot rank designs here. The last column still has two changes to the gateway's waiting and asking, which were [taken back later](time-for-the-verdict.md).

`hot` was stopped after 572 and 548 rounds at ad86d4d2, of which 0 and 2 were not exact after round 0. That is no better than before, and too few to say more.

## Two days of `field` at ad86d4d2
These finished later. That commit still had [the rules for weakening links](weather.md) and the two changes that were taken back. Charges are µC a round.

| seed | | coverage | years | worst | the gateway's six neighbours | 20 worst |
|---|---|---|---|---|---|---|
| 21101 | 4a966edf | 0.99996 | 7.49 | 915 | 812 | 703 |
| | ad86d4d2 | 0.99993 | 6.95 | 986 | 831 | 732 |
| 21102 | 4a966edf | 0.99979 | 7.18 | 954 | 815 | 718 |
| | ad86d4d2 | 0.99924 | 7.17 | 956 | 817 | 714 |

**The lost coverage is two rounds.** They covered 2 and 3 sensors, just after [a neighbour of the gateway had died](bugs/half-a-mend-lost-the-whole-mesh.md). Those 11,900 readings are more than the whole difference of 9,500.

**Rarer routes for the dead lost nobody.** I looked at the fewest unreached sensors in each of twelve spells of an hour, and they were the same before and after, on both seeds. A sensor that is heard again gets its route at once.

**The shorter life is not explained.** The worst-off is the same neighbour of the gateway in both runs, and senses vibration. It paid 8% more, and all six together 2% more. A run keeps only each sensor's total, so that cannot be traced without playing the day again.

Two fresh seeds were then played at 4a966edf and at e341a6eb. Each cell is before and after.

| seed | coverage | years | the gateway's six neighbours | 20 worst |
|---|---|---|---|---|
| 31101 | 0.99927; 0.99982 | 7.12; 6.52 | 802; 877 | 703; 718 |
| 31102 | 0.99985; 0.99989 | 6.45; 6.61 | 891; 890 | 738; 737 |

So two seeds of four lost half a year, and the mean went from 7.06 to 6.81. One commit's seeds differ by a year, so that may be chance. The changes for speed have not lengthened the life of `field`.
