# Rations, steeper prices and side aggregators

Charges are µC a round, and 806 is 8.5 years. *An arm* is the eastern 3,270 sensors of `traffic`. *On paper* is the planner's own reckoning over a day with a recorded census.
There each trunk node's load is off by a factor that is drawn for each shift (σ = 0.25), and each new schedule costs it 10,000 µC. Paper knows nothing of the census, the escorts or
most of the fallback, so it is about 160 too low: it gave 975 and 825 for a day on which the worst and the 20 worst really paid 1,119 and 988.

**Rations and the trunk's steep prices stay. The clusters' prices are now bounded, and side aggregators are gone.** [What lost in bad weather](#what-lost-in-bad-weather) says why,
and [another entry](what-bounds-life.md) has what is left.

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
These first runs were single, and had a ration of 110 for any sensor above a price of 1.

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

Those rules later had [whole days](mesh-scores.md#less-listening-frequencies-and-rations). They took `traffic` from 6.7 years to 7.2 on one seed, and from 7.1 to 7.7 on another. `field` fell from 7.65 to 7.3, which is within the noise of one run.

## What lost in bad weather
The same rules took `rough` from 22% of raw to 28%, and its coverage from 0.997 to 0.990. I suspected the many schedules. But the bytes were already four points higher in the first measured shift,
between deliveries, so it was the schedule itself.

A price had no limit, while the cost of a poor seat had one. A hub that the rehearsal put ten e-folds up was worth 20,000 times a leaf, so its neighbours went round it by any chain of links.
The table is on paper, with a recorded census of `steel-fades` 5101 and the site's true losses, to round 600. *Values at risk* sums each seat's chance of failing twice, times the values that cross it.

| clusters' prices | poor seats | mean depth | values at risk | 20 worst |
|---|---|---|---|---|
| E-fold in 35 µC, as before the rations | 56 | 2.9 | 154 | 1,644 |
| E-fold in 15 µC | 169 | 4.2 | 356 | 1,527 |
| The same, with a floor of 4 in place of 0.6 | 66 | 3.4 | 212 | 1,579 |
| The same, with risks eight to ten times dearer | 81 | 3.5 | 227 | 1,586 |
| The same, rising in a straight line beyond two e-folds | 90 | 3.2 | 188 | 1,572 |
| Beyond one e-fold, and a fade costs by its share of the time | 74 | 2.9 | 125 | 1,597 |

I chose the straight line, from 1.5 e-folds. It is one rule for any weather, and on paper a bound at two cost a day of `traffic` nothing: 636 against 641. Dearer risks alone do little, as an exponential soon outgrows them.
Under fades a second try is no better than the first, so a link's risk there goes by its loss, and not by the cube of that.

The rule as it stands does cost a calm day something, as hops and poor seats are dearer too. With those as they were and a bound at 2.5, two draws on paper gave 13 µC less, and half as many values at risk again.

Helpers and escorts had been given the steep prices too, though their costs were tuned for the gentle ones. They now get those.

**Side aggregators rested on a wrong cost.** The planner charges an aggregator 2 µC for each member, as if it passed the values on. The ledger shows about a quarter of that, and most of its cells' charge goes by its children.
With that corrected, paper gave 672 for the 20 worst with side aggregators and 663 without. They added 17 hops to a trunk of 38, and each hop can break. `patches/side-aggregators.patch` has them.

These are short runs of seed 5101. Each row adds to those above it, and a cell is coverage, share of raw and the 20 worst.

| change | `steel-fades` | `rough` | `storms` | `traffic` |
|---|---|---|---|---|
| None | 0.9991, 22.6%, 2,170 | 0.9905, 28.1%, 3,056 | 0.974, 23.0%, 1,945 | 0.99986, 14.6%, 1,212 |
| Bounded prices, fades by their share, and dearer hops | 0.9994, 19.6%, 2,165 | 0.9995, 20.5%, 2,537 | 0.975, 22.0%, 2,024 | 0.99981, 14.6%, 1,158 |
| No side aggregators | | | 0.979, 21.4%, 1,887 | 0.99981, 14.3%, 1,157 |
| Gentle helpers and escorts, and poor seats two to three times dearer | 0.9998, 19.4%, 2,052 | 0.9982, 22.2%, 2,524 | | |

One whole day of `traffic` with all of these gave 0.99985, 14.9% and 7.4 years, against 0.9994, 15.6% and 7.2. So the played day does not show the cost that paper does.

The last run of `rough` is worse than the one above it. It lost an arm twice, in rounds 46 and 63, which is all of the difference in coverage. One more delivery fell in its scored rounds, which is about half of that in bytes.
`storms` stays under the 0.985 that it had before the rations. It loses twice as much in spells of 50% loss, and I did not trace that.

## What failed
| tried on paper | outcome |
|---|---|
| A memory of two days, or of ten | 765 and 1,702 for the 20 worst. Hubs begin far below the sensors with dear readings, and stay free for as long as they are |
| A trunk hop's risk to the 24th power, to match the steeper prices | 693 against 668, and its links were no better |
| A floor under the price of 2 or 5, in place of 0.6 | 14 and 60 more, for a quarter and almost half fewer poor seats |
| A trunk with 80% of the pass's time | 7 to 18 less, for eight more hops |

A leaf that its parent could not reach was once forgotten, because it had had another update meanwhile. It was an old aggregator, and so had no seat to complain of.
The gateway now also takes a report under an old name to show that its aggregator lacks a route.
