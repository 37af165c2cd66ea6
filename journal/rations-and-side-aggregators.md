# Rations, steeper prices and side aggregators

Charges are µC a round, and 806 is 8.5 years. *An arm* is the eastern 3,270 sensors of `traffic`. *On paper* is the planner's own reckoning over a day with a recorded census.
There each trunk node's load is off by a factor that is drawn for each shift (σ = 0.25), and each new schedule costs it 10,000 µC. Paper knows nothing of the census, the escorts or
most of the fallback, so it is about 160 too low: it gave 975 and 825 for a day on which the worst and the 20 worst really paid 1,119 and 988.

## The problem
The worst-off sensor had not gained for two releases. I was to rotate without sending every route again, as delivery and repair were thought to cost the worst 200 µC.

**That guess was wrong.** In a day on an arm the 20 worst paid 30 for parcels, and about 12 for the receipts that climbed the trunk. One delivery cost a trunk node 18,000 µC,
which is six rounds of its work. The bursts were mostly something else: a trunk node whose link was worse than measured paid 3,000 to 4,000 a round, and was left there for a whole shift.
That adds 450 to its day. So I took schedules to be cheap, and made *more* of them. [Whole days](#played) then showed that I had made too many.

## Rotating without new routes
| design | arithmetic or evidence | verdict |
|---|---|---|
| A forest that lasts half a day, under a trunk of relays that rotates by itself | On paper 1,014 and 940, against 793 and 742 for whole schedules, both with free delivery and no noise. With 8 large clusters, 1,198 and 1,034 | lost |
| Stored schedules that take turns by the clock | Eight a day must be sent on the first day all the same. Four would put a quarter of a day on each relay, which adds about 150 to save 20 | not built |
| Only the routes that change | A seat names its family's slots, so one move changes about 15 routes. Moving one sensor in 20 changes half | not built |

The lasting forest loses twice. It needs two or three times as many hops, since its aggregators do not lie along one way, and a hop costs its ends 300 before its first byte. And a sensor with 200 values
below it pays 500 for half a day, where no price can relieve it. I tuned it little, but it would have had to gain 200 to save 20. `benchmarks/alternatives/lasting_forest.py` is a shorter form of that trial.

## What was built
On paper, on the arm of seed 7202. Each row adds to those above it. A *poor* seat takes over 1.5 tries.

| change | worst | 20 worst | shifts | poor seats | depth of clusters |
|---|---|---|---|---|---|
| None | 975 | 825 | 9 | 67 | 3.2 |
| Steeper prices: e-fold in 20 µC, and 1 for one sensor in 60 | 815 | 729 | 9 | 158 | 4.5 |
| A shift ends with a ration | 748 | 693 | 19 | 201 | 4.7 |
| E-fold in 15 µC, 1 for one in 120, planned for 240 rounds, hops four times dearer | 738 | 699 | 18 | 126 | 4.3 |
| Side aggregators, where they pay | 706 | 670 | 18 | 122 | 3.7 |
| **A ration of 160 in place of 110, only for the very worst off** | 740 | 681 | 15 | 121 | 3.7 |

The last row was reckoned with 25 less of idle listening for all, which is added back here.

- **Prices.** They had been gentle because steeper ones [lost when played](planned-prices.md). The second sweep of the cells has since made a poor seat much cheaper.
  Parcels, mends and the fallback keep the gentle prices, for which their tolls were tuned.
- **Rations.** Fixed shifts of 180 rounds do as well on paper (746 and 691). But a ration also ends a shift that has gone wrong, and leaves a mesh alone whose loads are light.
  Hard workers now read their meters every 40 rounds, in place of 120.
- **A ration grows with the cost of delivery.** On `field` the gateway's six neighbours pay 41,000 µC each for a schedule, so short shifts would cost them more than they spare.
- **Side aggregators** also give better links on the trunk (1.15 tries against 1.19) and lower clusters. One for 130 sensors gains no more than one for 250, nor does a penalty on the trunk's own clusters.
  Under fades there are none, as a further hop then costs its parent about as much as a cluster. That rests on arithmetic alone.
- **A parent's receipt stands for its leaves.** That took a delivery's receipts from about 9,000 µC a trunk node to 1,700.
- **The gateway's neighbours start at one level.** Each was expected to pay 300 more than a leaf, so those with dear readings were never used. On paper `steady`'s worst fell from 717 to 644, of which 24 is a cheaper delivery.

## A frozen plan made each schedule dear
With more schedules, the escorts' idle listening doubled, from 91 µC to 202. The standing plan was frozen for the 12 rounds of a notice, so that the new trunk would be *briefed* with the right one.
On `traffic` a plan is outdated about that often. Most notices then took seven calls, the gateway took its mesh for one that needs calls, and it sent every escort more watches for the rest of the shift.

Now only the briefing is frozen. The old trunk follows the stations, and the new one begins with a plan that may cost one call. Tracing that showed two more faults. A briefing was lost in a reboot, though it had been confirmed.
And a relay that was at work in its receiver's cell in every round never tried, so it never reported the hop, and the gateway kept to that way.

## Played
**No whole day shows a gain yet, and the rules as they now stand have had none.** All runs are single, and had a ration of 110 for any sensor above a price of 1.

These are ledgers of the arm of seed 7202, which check no verdict. Cells are the worst and the 20 worst, so many rounds after the warm-up.

| | 720 | 1,080 | 1,440 | 2,160, with the rain | of raw at 1,080 |
|---|---|---|---|---|---|
| Before | 1,544, 1,272 | 1,331, 1,093 | 1,269, 1,062 | 1,137, 1,032 | 14.6% |
| Steeper prices alone (20 µC, one in 60) | 1,394, 1,158 | 1,168, 1,055 | | | 16.6% |
| Steeper prices (15 µC, one in 60) and rations | 1,450, 1,133 | 1,422, 1,073 | 1,284, 1,001 | | 16.8% |
| All but the thawed plan, on [less idle listening](idle-listening.md) and links that keep their frequencies | 1,139, 972 | | | | |
| All, on the same | 1,122, 952 | 1,034, 855 | 960, 812 | 1,053, 870 | 15.0% |

So the prices gave 40 to 60 where paper gave 100 or more, and cost two points of raw. Most of those are back in the last row, for a reason that I did not isolate. At 2,520 rounds, where it was stopped, the last row had 967 and 818, against 1,046 and 977. The last two rows cannot tell my part from the others'.

Two whole days had the prices, rations, side aggregators and receipts, but neither of those other changes, and still the frozen plan. Every verdict was checked, and none was wrong.
Both runs were paused for ten minutes near their ends. The earlier figures are of earlier releases, so other changes lie between them too.

| | coverage | of raw | years | earlier, on that seed |
|---|---|---|---|---|
| `traffic` 7919 | 0.9995 | 15.0% | 5.2 | 0.9992, 16.3% and 5.4 |
| `field` 7311 | 0.9991 | 12.1% | 5.8 | 0.9999, 14.2% and 7.4 |

By their bursts of bytes they took about 21 and 14 schedules. On `field` five neighbours of the gateway paid 1,030 to 1,180 and nobody else over 760, so those five paid for shifts that were ended for the sake of others.
On `traffic` the worst were the very largest hubs. On the arm such hubs paid 100 to 190 for parcels, and the 20 worst 93, against 30 before. Paper had charged a schedule only to the trunk, but every scarce hub carries it.

Hence the two last changes. Only a sensor within 70 µC of the very worst ends a shift, and the ration is 160, or five times the reckoned downlink. On paper the first takes `steady` from 15 shifts to 11, and leaves `traffic` as it was.
The second follows the ledger against paper, which still prefers 110 by 6 µC at the 20 worst if a schedule costs four times as much.

| short runs, before and after | rounds | the worst, the 20 worst | of raw | coverage |
|---|---|---|---|---|
| `shallow` 7201 | 240 to 720 | 1,377, 1,124; 1,325, 1,087 | 23.1%; 22.8% | 0.99988; 0.99989 |
| An arm of `steel-fades` 7201, still with side aggregators | 240 to 480 | 3,637, 2,747; 2,852, 2,342 | 19.0%; 21.0% | 0.9992; 0.9991 |

Both rows have the other changes on either side, and a few later ones only after.

## What to try next
- **Play whole days of the rules as they stand,** against a ration that is never used up. If `field` is still short of its earlier life, its ring is paying for schedules.
- **Spare the largest hubs the parcels.** A busy relay's toll for wear is cut to two fifths with the rest of its cost, so parcels stay on it.
- **Shorter routes.** Helpers are three fifths of a schedule's bytes. Naming them by their places in the list of neighbours would save about a seventh of all, if both ends can agree on that list.
- **Longer shifts in an old mesh.** Over years any shift of up to a day wears the hubs evenly, and would make delivery nearly free. Only a life that is projected from one day needs short ones.

## What failed
| tried on paper | outcome |
|---|---|
| A memory of two days, or of ten | 765 and 1,702 for the 20 worst. Hubs begin far below the sensors with dear readings, and stay free for as long as they are |
| A trunk hop's risk to the 24th power, to match the steeper prices | 693 against 668, and its links were no better |
| A floor under the price of 2 or 5, in place of 0.6 | 14 and 60 more, for a quarter and almost half fewer poor seats |
| A trunk with 80% of the pass's time | 7 to 18 less, for eight more hops |

A leaf that its parent could not reach was once forgotten, because it had had another update meanwhile. It was an old aggregator, and so had no seat to complain of.
The gateway now also takes a report under an old name to show that its aggregator lacks a route.
