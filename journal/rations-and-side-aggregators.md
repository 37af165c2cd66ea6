# Rations, steeper prices and side aggregators

Charges are µC a round, and 806 is 8.5 years. *An arm* is the eastern 3,270 sensors of `traffic`. *On paper* is the planner's own reckoning over a day with a recorded census.
There each trunk node's load is off by a factor that is drawn for each shift (σ = 0.25), and each new schedule costs it 10,000 µC. Paper knows nothing of the census, the escorts or
most of the fallback, so it is about 160 too low: it gave 975 and 825 for a day on which the worst and the 20 worst really paid 1,119 and 988.

## The problem
The worst-off sensor had not gained for two releases. I was to rotate without sending every route again, as delivery and repair were thought to cost the worst 200 µC.

**That guess was wrong.** In a day on an arm the 20 worst paid 30 for parcels, and about 12 for the receipts that climbed the trunk. One delivery cost a trunk node 18,000 µC,
which is six rounds of its work. The bursts were mostly something else: a trunk node whose link was worse than measured paid 3,000 to 4,000 a round, and was left there for a whole shift.
That adds 450 to its day. So schedules are cheap, and it pays to make *more* of them.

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
| As kept: e-fold in 15 µC, 1 for one in 120, planned for 240 rounds, hops four times dearer | 738 | 699 | 18 | 126 | 4.3 |
| Side aggregators, where they pay | 706 | 670 | 18 | 122 | 3.7 |

- **Prices.** They had been gentle because steeper ones [lost when played](planned-prices.md). The second sweep of the cells has since made a poor seat much cheaper.
  Parcels, mends and the fallback keep the gentle prices, for which their tolls were tuned.
- **Rations.** Fixed shifts of 180 rounds do as well on paper (746 and 691). But a ration also ends a shift that has gone wrong, and leaves a mesh alone whose loads are light.
  Hard workers now read their meters every 40 rounds, in place of 120.
- **A ration grows with the cost of delivery.** On `field` the gateway's six neighbours pay 41,000 µC each for a schedule, so short shifts would cost them more than they spare.
- **Side aggregators** also give better links on the trunk (1.15 tries against 1.19) and lower clusters. One for 130 sensors gains no more than one for 250, nor does a penalty on the trunk's own clusters.
- **A parent's receipt stands for its leaves.** That took a delivery's receipts from about 9,000 µC a trunk node to 1,700.
- **The gateway's neighbours start at one level.** Each was expected to pay 300 more than a leaf, so those with dear readings were never used. On paper `steady`'s worst fell from 717 to 644, of which 24 is a cheaper delivery.

## A frozen plan made each schedule dear
With more schedules, the escorts' idle listening doubled, from 91 µC to 202. The standing plan was frozen for the 12 rounds of a notice, so that the new trunk would be *briefed* with the right one.
On `traffic` a plan is outdated about that often. Most notices then took seven calls, the gateway took its mesh for one that needs calls, and it sent every escort more watches for the rest of the shift.

Now only the briefing is frozen. The old trunk follows the stations, and the new one begins with a plan that may cost one call. Tracing that showed two more faults. A briefing was lost in a reboot, though it had been confirmed.
And a relay that was at work in its receiver's cell in every round never tried, so it never reported the hop, and the gateway kept to that way.

## What failed
| tried on paper | outcome |
|---|---|
| A memory of two days, or of ten | 765 and 1,702 for the 20 worst. Hubs begin far below the sensors with dear readings, and stay free for as long as they are |
| A trunk hop's risk to the 24th power, to match the steeper prices | 693 against 668, and its links were no better |
| A floor under the price of 2 or 5, in place of 0.6 | 14 and 60 more, for a quarter and almost half fewer poor seats |
| A trunk with 80% of the pass's time | 7 to 18 less, for eight more hops |

A leaf that its parent could not reach was once forgotten, because it had had another update meanwhile. It was an old aggregator, and so had no seat to complain of.
The gateway now also takes a report under an old name to show that its aggregator lacks a route.
