# Predicting each sensor's life, and advising on a layout

`check` gave the life of a relay that is never relieved. On `traffic` that was 3.0 years where the day gave 7.2. It named no sensor, and said "too early to tell".
Advice needs some twenty predictions in two minutes, so one of 6,000 sensors may take about two seconds.

## The method

| option | outcome |
|---|---|
| Play longer | A day of 6,000 sensors takes an hour |
| Twelve whole schedules from the planner (`benchmarks.alternatives.planned_day`) | 60 CPU-s for 6,000 sensors. Its reckoning has no new routes and cannot see the readings. On five small layouts it was from 17% under the worst metered charge to 16% over |
| **The planner's trunks, cheapest-way clusters, and prices from a trial's meters** | Chosen. One or two seconds for each layout, after one trial of about 20 |

The trial could not go: only it sees what the readings cost, and a lost verdict. The clusters are the one part that does not follow the planner by itself.

Each of these steps mended an error.

| step | before | after |
|---|---|---|
| Eight rounds of warm-up, for three. The first plans cost the trunk of `drift` four times its lasting charge | With the next step: 2,751 µC on `drift`, where a day gave 878 | 1,095 |
| Pull the fit towards the listed prices, and fit the trunk apart. With even losses, "being there" and "own tries" are one column | A constant of 0, and 206 µC a try | 146 and 72 |
| A price of air of 0.05, for the planner's 0.6. The planner prices a parent at 2.7 times its load, and cheapest ways do not | 933 µC on `traffic`, where the planner's schedules gave 632 without routes | 750 |
| Play again on guard if the trunk breaks often. A strip of 25 hops at 15% of loss spends much of its day on schedules for fades | 555 µC, where the day gave 1,133 | 922 |
| Install a large fading site as if it had met the fades. An earlier firmware lost readings that way, and today's lost none on two sites | 90 rounds | 13 |
| Bridge the gaps before the trial, and try a layout with more gateways anew | `advise` said 2.6 years, and `check` then 3.2 | The same figure |

## Against simulated days

`steady` and `field` have the same survey and readings, and last 13.2 and 6.7 years. No one figure is within a quarter of both, so `check` gives two.
A site with events is held against the one with trouble. `python -m benchmarks.prediction` makes such rows. Each day was played once, and on a firmware somewhat older than its prediction's.

**The allowance of 50% for trouble and the price of air were set against the days of seeds 5101 and 5102, so those are no independent check.** The first choice, 60% and 0.15, was 30% short on seed 5102.
The allowance that would have been exact ranges from 20% to 69%.

| site | predicted, years | the day | error | |
|---|---|---|---|---|
| `traffic`, 5101, on four firmwares | 6.3 | 6.4 to 7.4 | −1% to −14% | used |
| `traffic`, 5102, on two | 6.3 | 7.1, 7.7 | −11%, −18% | used |
| `field`, 5101, on two | 8.1 | 7.3, 7.6 | +10%, +5% | used |
| `steel` with lorries, 600 sensors | 7.2 | 6.5 | +11% | used |
| The same without events | 10.3 | 9.2 | +12% | used |
| `traffic` with 3,000 sensors on 1,000 m | 7.4 | 8.2 | −10% | not seen before |
| Six calm layouts of 300 to 600: a neck, a disc, three strips and one that fades | 8.3 to 14.6 | 8.3 to 14.3 | −16% to +11% | seen, not fitted |

The published days are of a still older firmware, and their readings were drawn anew. The predictions were −14% on `steady`, −25% on `drift`, −11% on `hot`, +26% on `traffic` 7312,
+22% on `steel-fades` and +47% on `fades`, whose day is of 0.4.0. Those of `steady` and the last two had the earlier price of air.

On the sites of 6,000, four to eight of the day's ten worst sensors were among the 50 predicted, and the rank correlation was 0.6 to 0.87. On an even strip it is 0.25 to 0.5, as turns fall by chance.
In a mesh of 46, the gateway's only neighbour was predicted at 848 µC and spent 586. That was not traced.

## The advice against days

| layout, calm | predicted, years | the day |
|---|---|---|
| A pier of 301 sensors behind one neck, with 1,000 mAh | 4.3 | 5.0 |
| with the advised gateway | 7.1 | 6.2 |
| with mains at the neck | 6.1 | 5.9 |
| with one relay beside the neck | 5.8 | 5.9 |
| A lossy viaduct of 300 with 900 mAh, and two relays in its gap | 2.2 | 2.4 |
| with mains for twelve | 3.3 | 2.7 |

Every remedy helped, and every gain was smaller than predicted. A neck is predicted a little short. And a ladder stops at the rung whose paper figure is best, while a real mesh's next worst sensor is close behind.
The viaduct's twelve were chosen before the trial watched for breaks. That advice had promised 3.8 years with trouble, and failed.

## What a few powered relays give

| site | mains for | worst, µC | the 20 worst | years | predicted gain |
|---|---|---|---|---|---|
| The pier | 1 | 682 to 579 | 555 to 518 | +18% | +40% |
| The viaduct | 12 | 1,300 to 1,133 | 1,125 to 852 | +15% | +53% |
| `traffic`, 5101 | 12 | 925 to 885 | 840 to 793 | 7.4 to 7.7, +4% | about +15% |

On `traffic` the twelve took 1,930 µC each, for 780 before. But many hubs along the whole deck are about equally worn, and the two worst afterwards were as worn as before.
So power pays at a true neck, and hardly on a bridge that has none.

## A second gateway

It raises the share of raw, since raw collection gets cheaper, and `check` used to warn of that. It now warns of bytes only where a long list or poor clocks are the cause.
A second gateway does not always lengthen life: a chain of 60 was predicted at 12.8 calm years with one and 11.6 with two, and half a day with two gave 10.8.
