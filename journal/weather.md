# Links that sag and wander

*The six rules that were pushed for this have all been taken back, and are kept as patches.*

## The problem
When every link of a sparse bridge weakens by 3 dB and fades for seconds, the mesh loses whole arms. The bridges here have 2,500 sensors on 2 km. Their links weaken from round 240 to 360, and recover from 420 to 480.

*Checked* runs have 720 rounds, and every verdict was checked. A *fork* was played in one process from a shared past, on the firmware of 4a966edf unless it says otherwise, and checks no verdict.
*On paper* is the planner alone, after drawn censuses. All runs are single. Two forks that differ in one frame can differ by 0.1 in the coverage of 40 rounds.

## Almost none of it is physics
At the worst, all but four sensors of each of four bridges have a path on which no link loses over 20%. These are forks of seed 7701.

| rounds 360 to 399 | coverage | of raw | sum of the trunk's losses |
|---|---|---|---|
| As it was | 0.67 | 52% | 4.7 |
| Schedules are handed out for nothing | 0.67 | 44% | 7.0 |
| The gateway knows the true losses. Its new schedule has not yet arrived | 0.995 | 44% | 5.1 |
| A schedule for the true sagged links is there in time | 0.9993 | 21% | 2.4 |

The same sag without fades, on another bridge and with those six rules, covered 0.9993.

## The collapse
1. **The trunk has no margin.** To spare the worn, it takes links that lose 10 to 20% in calm weather, and 40 to 50% in the sag. Most detours then fail over half of the time.
2. **The fades add up.** Each costs a report 200 to 300 slots, so a branch comes after the gateway has stopped waiting. After two such rounds it is no longer awaited.
3. **Aggregators give up on late calls** [for good](bugs/an-aggregator-that-missed-five-calls-missed-all-late-ones.md).
4. **The gateway does not learn.** Under fades it orders no census, and earlier ones outweigh the newest two to one.
5. **Mends feed on themselves.** A late report looks like a break. One trunk grew from 58 nodes to 102, and the sum of its losses from 3.4 to 18.
6. **The cure comes late.** A parcel has one or two chances for each hop in a round, so a schedule takes 50 to 130 rounds. Repeated mends take its room, and it is thrown away if a branch stays missing meanwhile.

All six points are open. [The changes to late branches](time-for-the-verdict.md) helped on this entry's seeds, but [two fresh seeds](days-around-the-errands.md) show no sure gain.

## Earlier censuses
With [this patch](patches/earlier-censuses-count-for-less.patch), the gateway compares each census with the earlier ones. What changes in both directions of a link is drift, and the rest is luck. The more drift, the less the earlier ones count.
Cells are the sum of a trunk's true losses, on paper.

| weight of the drift | 0, as before | 1 | 4 | Only the newest counts |
|---|---|---|---|---|
| Three censuses of links that stay | 1.77 | 1.78 | 1.79 | 1.96 |
| A fourth in the sag | 4.43 | 3.59 | 3.25 | 3.26 |
| Five, of links that wander | 2.20 | 1.99 | 2.11 | 2.32 |

The weight is 2.

## A census when the weather turns
Under fades of 3 s, a hop needs a detour about 1.5 times as often as its link loses frames. With [this patch](patches/census-when-links-weaken.patch), the gateway orders a census once that rate has been 1.6 times as high as just after the last one, in most of 24 rounds.
On a bridge with restless links and no fades it ordered none in 518 rounds. A new trunk can set it off, since its links are those that the census flattered.

One bridge of 2,000 sensors had links that wander by 1.4 dB over three hours and sag by 2 dB in the sun. This fork of rounds 301 to 1,119 had all rules of this entry but the steeper costs, the new detours and those for a missing region.

| | coverage | not exact | of raw | 20 worst, µC |
|---|---|---|---|---|
| Before | 0.977 | 12 | 31.0% | 3,643 |
| After | 0.986 | 7 | 27.9% | 2,859 |

The old firmware recovered there too, once the sag was over. A sag of 3 dB within half an hour is too fast for either: a census takes 38 rounds, and that bridge fell to a quarter of its sensors.
An order can also reach only one arm. The other then [lost all its measurements](bugs/a-region-that-missed-a-census-lost-its-measurements.md).

## The whole runs overturned the forks
Three more rules looked good in forks, and were pushed together.

| rule | its gain in a fork |
|---|---|
| [A stuck parcel is tried in four sweeps of the fallback](patches/stuck-parcels-take-four-sweeps.patch) | 95 routes were owed after 40 rounds, against 606. A second bridge gained little |
| [A hop is moved only to a way that is surer than it has been](patches/mends-only-to-surer-ways.patch) | The trunk grew to 83 nodes, against 104 |
| [No escort gets more watches while a schedule is on its way](patches/no-watches-while-a-schedule-is-sent.patch) | It spares 300 mends, and 250 routes that were sent again |

Cells are coverage, rounds that were not exact, and the share of raw. Both columns have [the changes to late branches](lost-branches.md).

| checked | without this entry's changes | with those three and the censuses |
|---|---|---|
| Seed 7701 | 0.983, 6, 28% | 0.944, 15, 32% |
| Seed 7703 | 0.983, 4, 27% | 0.897, 18, 39% |

Seed 21102 covered 0.964 with them, and 0.905 at 4a966edf, which lacks the changes to late branches too.

The parts were then played from round 0 in one process, on that newer firmware.

| coverage in rounds 320 to 439 | seed 7701 | seed 7703 |
|---|---|---|
| None of this entry's changes | 0.907 | 0.903 |
| Only the wait for late calls | 0.908 | 0.904 |
| That, and both rules for censuses | 0.891 | 0.830 |
| Those, and the three rules | 0.680 | 0.500 |

So the three rules do harm, and I did not find which of them. The rules for censuses show no gain on this sag, and may cost some. Their case rests on paper and on the bridge that wanders.
The wait for late calls gains nothing on the newer firmware, and keeps the far end of an adopted mesh out on three seeds of five.

**My mistake** was to judge each rule by the one thing that it should change, in short forks on older firmware.

## What else failed
| try | what happened |
|---|---|
| [Parcels shun poor links more steeply](patches/parcels-shun-fading-links.patch) | Fewer parcels fit side by side, and delivery was no faster |
| A stuck parcel is tried in all eight sweeps | Slower than four, and coverage fell from 0.98 to 0.89 |
| [Mends are repeated ever more rarely](patches/mends-back-off.patch) | No clear gain, and a mend comes later to a sensor that was deaf for a while |
| [Exposed hops get new detours after a census](patches/new-detours-after-a-census.patch) | In a collapse 44 hops were exposed, and their mends filled the downlink |
| [A missing region does not end the schedule that is being sent](patches/keep-the-schedule-for-a-missing-region.patch), and [is still awaited](patches/await-a-missing-region.patch) | One fork of the newer firmware: 0.74 in rounds 400 to 439, against 0.57. They came too late to be scored |
| The trunk weighs wear at 0.43 where links fade | On paper its sagged losses fall by 12 to 22%, and the worst-off pays 17 to 29% more. Not played |

The last is the only one that acts before the weather comes. The planner's prices leave out what detours cost, so a played day may judge it more kindly.
