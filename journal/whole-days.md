# Whole days, and where their readings were lost

## The problem
The target is 99.99% of readings judged, which allows a day of 6,000 sensors to lose about 1,700. Whole days of `traffic` lost 2,200 to 7,400, and `field` seemed to have fallen from 0.9999 to 0.998 since 0.4.1.

Each row is one checked run, by [the manual's method](../docs/measurements.md#method). No verdict was wrong. The mesh was developed on seeds 5101 to 5103, which were played at 7c8d1214 (`shallow` at dee7898c).
Seeds 8101 to 8103 are fresh, and were played at d575c760, whose firmware is that of 7c8d1214. None of these days has the two fixes below.

## The days against their targets
A miss is bold. Coverage is after the warm-up.

| site | seed | coverage | target | of raw | target | years | target | not exact |
|---|---|---|---|---|---|---|---|---|
| `traffic` | 5101 | **.99984** | .9999 | 14.2% | 16% | **7.6** | 8.5 | 0 |
| | 5102 | **.99957** | | 12.5% | | **7.8** | | 0 |
| | 5103 | **.99987** | | 12.9% | | **7.7** | | 0 |
| | 8101 | **.99987** | | 11.8% | | **6.2** | | 0 |
| | 8102 | **.99985** | | 13.1% | | **7.1** | | 0 |
| | 8103 | **.99981** | | 13.5% | | **7.9** | | 0 |
| `restless` | 5101 | **.99964** | .9999 | 16.8% | 18% | **6.8** | 7 | 0 |
| | 8101 | **.99963** | | 13.5% | | **5.4** | | 0 |
| `field` | 5101 | **.99960** | .9999 | 11.0% | 15% | **7.8** | 9 | 1 |
| | 8101 | .99995 | | 10.8% | | **4.8** | | 1 |
| `hot` | 5101 | **.99929** | .9995 | 16.7% | 19% | 6.2 | 5 | 1 |
| | 8101 | **.99908** | | 14.5% | | 5.7 | | 3 |
| `steady` | 8101 | 1 | 1 | 9.7% | 11% | **11.0** | 13 | 0 |
| `steel-fades` | 5101 | .99993 | .9995 | 17.1% | 18% | **4.8** | 5 | 0 |
| | 8101 | .99986 | | 13.8% | | **3.9** | | 0 |
| `rough` | 5101 | .99978 | .999 | 19.3% | 20% | 4.1 | 4 | 0 |
| | 8101 | **.9970** | | 16.2% | | 4.1 | | **4** |
| `shallow` | 5101 | **.99987** | .9999 | **21.5%** | 20% | 8.2 | 8 | 0 |
| | 8101 | **.99981** | | **23.6%** | | 8.1 | | 0 |
| `storms`, 600 rounds | 5101 | **.973** | .985 | **21.6%** | 20% | | | **2** with power |
| | 8101 | **.964** | | 19.6% | | | | **7** with power |
| `storms-2`, 600 rounds | 5101 | **.968** | .985 | 17.4% | 20% | | | **5** |
| | 8101 | **.983** | | 18.5% | | | | 0 |

The fresh seeds give shorter lives than those of the development on all but one day. `drift` had no day on this firmware, and the other sites fewer than the three that were asked for.
[What bounds life](what-bounds-life.md#whole-days-term-by-term) has the charge, and [the cells' floor](cells-floor.md) the bytes of `shallow`.

## Where the readings went
These are counted from the runs' own files, among the sensors that had power and a path. The other sensors, nearly all dead, are about 100,000 readings a day on any site with deaths.
The brackets give the number of rounds.

| site and seed | warm-up | no exact verdict | rounds that lack 500 or more | 20 to 499 | under 20 |
|---|---|---|---|---|---|
| `traffic` 5101 | 205 | 0 | 0 | 1,784 (31) | 1,016 |
| 5102 | 120 | 0 | 4,285 (2) | 2,207 (37) | 946 |
| 5103 | 45 | 0 | 0 | 1,302 (23) | 930 |
| 8101 | 30 | 0 | 0 | 1,213 (20) | 971 |
| 8102 | 122 | 0 | 0 | 1,524 (22) | 1,026 |
| 8103 | 208 | 0 | 0 | 2,206 (32) | 1,049 |
| `restless` 5101 | 326 | 0 | 0 | 3,632 (75) | 2,483 |
| 8101 | 478 | 0 | 0 | 3,561 (71) | 2,816 |
| `field` 5101 | 29,281 | 0 | 5,938 (1) | 464 (5) | 521 |
| 8101 | 22,308 | 0 | 0 | 356 (8) | 511 |
| `hot` 5101 | 144 | 5,955 (1) | 2,706 (1) | 2,008 (34) | 1,493 |
| 8101 | 6,098 | 11,913 (2) | 0 | 2,608 (44) | 1,213 |
| `steel-fades` 5101 | 219 | 0 | 0 | 416 (8) | 785 |
| 8101 | 372 | 0 | 1,131 (1) | 534 (8) | 713 |
| `rough` 5101 | 352 | 0 | 1,321 (1) | 1,123 (18) | 1,385 |
| 8101 | 235 | 23,838 (4) | 22,941 (11) | 3,344 (47) | 1,755 |
| `shallow` 5101 | 10 | 0 | 0 | 713 (8) | 415 |
| 8101 | 29 | 0 | 1,029 (1) | 181 (5) | 416 |
| `storms` 5101 | 14 | 11,735 (2) | 53,454 (30) | 2,747 (34) | 162 |
| 8101 | 31 | 38,548 (7) | 46,274 (35) | 6,052 (42) | 232 |
| `storms-2` 5101 | 9 | 29,054 (5) | 59,765 (40) | 3,762 (29) | 243 |
| 8101 | 30 | 0 | 45,024 (36) | 4,573 (27) | 199 |

No sensor lost many: the worst-served of a calm day lacked 10 to 33 rounds. The radio's own bound is near nothing, as a relay dies with the only copies a few times a day. So what bounds each miss is the listening that the mesh can afford.

### `field` had not regressed
My first guess was a regression, and it was wrong. The 0.9999 of 0.4.1 was after the warm-up, as was its other day's 0.9989. The 0.998 included the warm-up.
Four fifths of that day's loss, and 96% of the fresh day's, came before round 240. A replay of 5101 shows fourteen rounds on the installer's schedule that each lack over 500 sensors, ten of them with a call.
The first measured schedule is made in round 21 and starts after round 70. That costs a site four or five rounds' readings, once.

In round 2,837 the gateway's neighbour 3150 had just lost power, and the verdict covered three sensors. On `field` one neighbour can carry the whole trunk.
I killed each of the top two nodes of an earlier trunk in 25 different rounds, and each of its 30 nodes in a round with a call. None cost more than its own reading, so **that round is not explained.**

### Whole branches: a hop that breaks between two passes
I played `traffic` 5102 to round 84, and forked the process once for each fault. Round 85 needs a call. A cut before the standing pass cost nothing on any of the 38 hops. A cut after it cost the whole branch on all 38,
and on a strip of 600 so did every cut and every death. Where under three rounds in ten need a call, no escort listens for one.

The larger loss of 5102 fits that: a link of the hub at the top of the lost branch died 12 s into a round with a call. I did not trace the other. By arithmetic it happens every second day, with 38 hops, 0.42 cuts a day on each, a call in one round of ten, and a third of the round at risk.
That is about 750 readings a day. In this table each hop was cut once, at a random moment between 6 and 20 s.

| an escort also listens | branches lost, of 38 | readings | an escort's listens | µC more for the day's 20 worst |
|---|---|---|---|---|
| Never | 31 | 45,122 | 3.8 | 0 |
| Once for the call | 7 | 13,848 | 5.1 | 5.5 |
| And once for its answer: [the patch](patches/escorts-watch-for-every-call.patch) | 0 | 0 | 6.3 | 10 |

The last column counts the listens of one shift. So the patch would buy 0.00004 of coverage with about 1% of life, and no day would reach 0.9999 by it. It changes every schedule, and had no scored run.
**I left it out, as life is the first aim,** and the fault is a known issue. It is the first thing to take if coverage comes to matter more.

### Dozens at a time: a large branch of a cluster misses its seat
This is the largest term of a usual day. The schedule of `traffic` had 137 sensors with 25 to 156 behind them, 6,446 in all. I cut the seat of each, killed each, and killed each of the 38 aggregators.

| fault | readings lost in the rounds from the fault on | each | such faults a day | readings a day |
|---|---|---|---|---|
| The seat's link dies | 3, 177, 236, 11, 66 | 3.6 | 58 | 210 |
| The same, with the first fix below | 3, 177, 49, 2, 11 | 1.8 | 58 | 100 |
| The sensor dies or reboots | 2,074, 1,506, 273, 80, 77 | 29 | About 15 | About 450 |
| An aggregator dies or reboots | 1,166 in the first | 31 | About 5 | About 150 |

Many others have no such fault near them. The hour of rain costs 90 to 550 readings, and several losses come just after the Wi-Fi has moved. I traced four in a replay, and they ended alike.
A load fails its cell, wanders through the backups until they are over, and then misses a hop in both of the fallback's two sweeps. It tries ten times more, but nobody listens.
A third sweep costs every sensor 22 µC, which is 2.5% of the life. `steel-fades` listens in all eight for 130 µC more, and loses about half as much as `traffic` in the last two columns, in spite of its fades.

### The other misses
- **`restless`** loses twice `traffic`'s readings in those two columns. There 3% of the links change each half hour, while a shift lasts up to three hours.
- **`hot`** loses one to three verdicts a day, and each is 0.0003. Two of the four came in the rain. Its verdicts need a call, and [a second one seldom fits](lost-branches.md#what-is-left). I did not trace them.
- **`rough`** 8101 lost four verdicts and eleven branches, with nearly half of the loss in its hour of rain. 5101 lost one branch. I did not trace the difference.
- **`storms`** loses its readings in the 12 rounds of 50% loss and the 50 in which [the dead zone](lost-branches.md#what-is-left) hides the far side. `storms-2` adds the takeover.

## Two bugs that the forks found
| bug | fix | by itself |
|---|---|---|
| An orphan's values overfilled its foster parent's seat. The rest went by the backups into the orphan's own branch, which had passed them on before and dropped them as copies | A sensor marks what its confirmed frames have left out, and nobody drops that | From 493 readings to 242, over the 137 cuts |
| A late call is awaited on every third beat. Behind a dead hop, its sender went on trying in the very beats in which an escort tried to deliver its copy | The sender leaves those beats to the escort | On the strip, 3 of 42 cuts before the standing pass lost their branch, and none do now |

Short runs with both, against 7c8d1214, only look for harm. Their cells are coverage from round 0, share of raw, the 20 worst's µC, and rounds that were not exact. Most of the gain is the luck of a few rounds.

| | before | with both |
|---|---|---|
| `rough` 5102 | .9981, 17.5%, 2,566, 1 | .9991, 16.8%, 2,240, 0 |
| `storms-2` 5101 | .974, 17.4%, 2,085, 5 | .985, 16.6%, 1,914, 3 |
| `traffic` 5102, rounds 85 to 398: readings lacking, with the dead | 1,577 | 1,611 |

In that form the mark also reached the fallback, which takes a marked sensor for a dead end. One seed of 12 then lost more in a mesh that is cut but for one link, so the mark now ends with the backups. That last change was not scored.
Marking only at the foster parent was no better (256), and missed a case of the real day in which the seat above it was the full one.

The lossy chain's test changed sides on both of its seeds. Its first three seeds cover 0.87, 0.95 and 0.81 without the fixes, and 0.93, 0.80 and 0.81 with them, so two of three fail either way.
On a wrong survey, seed 0 now lacks a branch in its sixth round, as seed 14 did and does. Seeds 1 and 2 lose exactly what they lost before, and on those the same fault takes a branch in other early rounds. I marked seed 0.

## The rival
`packed` played `traffic` 8101 and 8102 on the same firmware. It covered .9986 and .9997 from round 0, took 17.5% and 19.2% of raw, and lasted 2.0 and 2.6 years. Its 20 worst paid 2,044 and 1,811 µC.
So the target of twice its life holds, at 3.0 and 2.7 times. But it lasted 3.4 to 4.6 years at 0.4.1, on other seeds. I did not trace that loss, and against those days the ratio would be about 1.8.

## The same days after the last fixes
Seeds 8101 to 8103 were played again at f1e6b057, which has this page's two fixes and those for takeovers, deaf seats and long absences. Each cell is one run, before and after.
That commit also had a rule for even links, which was taken back. It acts on none of these sites, but on `steady`, whose day was therefore stopped.

| site | seed | coverage after the warm-up | years | 20 worst, µC a round | not exact |
|---|---|---|---|---|---|
| `traffic` | 8101 | 0.99987, 0.99988 | 6.2, 6.6 | 865, 845 | 0, 0 |
| `traffic` | 8102 | 0.99985, 0.99984 | 7.1, 6.9 | 862, 840 | 0, 0 |
| `traffic` | 8103 | 0.99981, 0.99988 | 7.9, 7.8 | 803, 791 | 0, 0 |
| `restless` | 8101 | 0.99963, 0.99891 | 5.4, 4.8 | 1,014, 1,072 | 0, 1 |
| `hot` | 8101 | 0.99908, 0.99762 | 5.7, 5.3 | 1,043, 1,065 | 3, 6 |
| `shallow` | 8101 | 0.99981, 0.99979 | 8.1, 8.3 | 790, 764 | 0, 0 |
| `field` | 8101 | 0.99995, 0.99957 | 4.8, 6.2 | 693, 661 | 1, 1 |
| `steel-fades` | 8101 | 0.99986, 0.99923 | 3.9, 4.1 | 1,372, 1,296 | 0, 1 |
| `rough` | 8101 | 0.99698, 0.99835 | 4.1, 4.1 | 1,483, 1,481 | 4, 1 |
| `storms` | 8101 | 0.96407, 0.96751 | 3.9, 3.2 | 1,553, 1,561 | 58, 56 |
| `storms-2` | 8101 | 0.98260, 0.97411 | 2.6, 2.1 | 2,138, 2,409 | 0, 1 |

`traffic` is no worse, and its 20 worst spend 1 to 3% less. `rough` covers more. **But coverage fell on `restless`, `hot`, `field`, `steel-fades` and `storms-2`.** One round without a verdict costs a day 0.00035, so
such rounds make about half of each whole day's fall, or more. Single runs cannot tell whether the fixes made those rounds more likely, and none was traced. The fixes stay, as each mends a loss that a test shows.
Whoever goes on should replay those rounds first.

The worst sensor of `field` 8101 and of `traffic` 8101 is the same in both runs, though the luck was drawn anew. So its cost lies in the site, and is no chance event.

On the same three days of `traffic`, 0.4.1 lasted 5.4, 5.3 and 6.5 years, and its 20 worst spent 1,039, 1,078 and 957 µC. So the life has grown by 20 to 30%.
