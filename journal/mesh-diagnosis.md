# Why grown trees fail on a steel bridge

[The grown tree](mesh-protocol.md) was judged on one kind of link graph, in which every sensor has about 16 equally good links.
On a bridge, links follow distance and mounting: a few hubs hear hundreds of sensors, and most sensors hear a handful. The site `steel` has
such links, with `field`'s readings and faults. There, 5b05740 covers half of the sensors, sends two to three times the bytes of raw
collection, and empties a battery in half a year.

## The scores of 5b05740

Each row is one `oddspan run` of a [reference site](../docs/measurements.md#reference-sites) with default settings, made and checked by tools that
are not part of the project. `steel-fades` and `field-fades` add fades of 3 and 2 s, and `outage-2` has two gateways. No verdict was wrong.

Coverage is of the sensors that had power and a path, and a round that is not exact counts as nothing. The first two figures are of the whole run,
and the rest leave out the warm-up. *Worst lack* is the most sensors that one round missed, *years* are the worst-off sensor's, and *p99* is the
time to the verdict. Runs this short understate life: a whole day of `steady` gives 13.3 years.

| site | seed | rounds, of which warm-up | not exact | coverage | settled | worst lack | of raw | years | p99, s |
|---|---|---|---|---|---|---|---|---|---|
| `field` | 1 | 840, 240 | 0 | 0.999952 | 0.99996 | 34 | 15.8% | 6.48 | 20.0 |
| `field` | 2 | 840, 240 | 2 | 0.997496 | 0.998216 | 5,993 | 17.2% | 4.35 | 24.8 |
| `field` | 3 | 840, 240 | 1 | 0.99867 | 0.999921 | 144 | 16.9% | 4.05 | 23.1 |
| `steel` | 1 | 840, 240 | 26 | 0.50465 | 0.455268 | 5,995 | 292.9% | 0.46 | 29.9 |
| `steel` | 2 | 840, 240 | 31 | 0.469406 | 0.486891 | 5,990 | 233.7% | 0.45 | 29.9 |
| `steel` | 3 | 840, 240 | 48 | 0.484602 | 0.516441 | 5,991 | 188.5% | 0.49 | 29.8 |
| `steel-fades` | 1 | 600, 240 | 55 | 0.316702 | 0.360414 | 5,998 | 273.6% | 0.47 | 29.9 |
| `steady` | 1 | 840, 240 | 0 | 1 | 1 | 0 | 11.9% | 8.52 | 10.1 |
| `drift` | 1 | 840, 240 | 0 | 1 | 1 | 0 | 13.4% | 6.43 | 12.6 |
| `faults` | 1 | 600, 120 | 0 | 0.999972 | 0.999975 | 5 | 14.1% | 6.32 | 20.5 |
| `fades` | 1 | 600, 240 | 0 | 0.999513 | 0.999464 | 53 | 16.2% | 2.19 | 21.8 |
| `field-fades` | 1 | 600, 240 | 29 | 0.846494 | 0.922232 | 5,993 | 42.5% | 0.96 | 29.9 |
| `decay` | 1 | 360, 130 | 0 | 0.999819 | 1 | 0 | 12.6% | 5.80 | 10.4 |
| `outage` | 1 | 360, 20 | 240 | 0.991265 | 0.9895 | 5,999 | 16.3% | 4.58 | 30.0 |
| `outage-2` | 1 | 240, 20 | 0 | 0.995747 | 0.995361 | 3,062 | 15.2% | 1.43 | 20.5 |

The 240 rounds of `outage` that are not exact are those without a gateway.

## The causes

These come from earlier traces and runs of the product, which were not repeated for this entry.

Faults are not the cause. With a true survey and no events, 300 rounds of `steel` gave 0.87, 53% of raw and 0.7 years. The planned tree of
06183f1 gave 1, 8.6% and 9.2 years there, helped a little by a simulator without clock drift. On three quiet bridges from another generator it
lasted 8.9 to 11.0 years, and 5b05740 0.4 to 0.9. But 06183f1 collapses on `field`, as it trusts the survey and has no second way. The earlier
grown tree of b261958 fails on `steel` as this one does.

- **Offers collide at the hubs.** Their six slots suit a sensor with the usual number of links. A hub loses 97% of the offers within its range.
- **The spine stops short.** No candidate came further in 143 of its 159 steps, and two thirds of the sensors were then left without slots.
- **The link layer is sound.** Under a tree that is planned from the survey it covers 0.9991 of `steel`. That falls to 0.985 with the present
  port numbers, 0.953 without a cap on children, 0.946 if the plan ignores loss, and 0.684 with growth.
- **Coverage goes in large losses.** On `field`, rounds that lacked at most 20 sensors held 420 of 63,435 lost readings. The spine is cut about
  25 times a day at 400 to 900 readings each, and a coverage of 0.9999 leaves room for 1,728.
- **Aggregators run out first on `field`.** They spend a quarter of their charge listening for searches, most of them for sensors already heard.

## Three small patches

Each was played alone on 5b05740, on the same three `field` sites as above. None was kept.

| patch | the change | its aim |
|---|---|---|
| `octave` | `_OCTAVE_HOPS` in `routing/growth.py` is 1.25, not 3 | The spine wanders less round worn sensors |
| `gwoffer` | In `Gateway._rescue`, the gateway's own errand goes before a beacon's | Its only search is not displaced |
| `restartfit` | A restart of growth needs room for one `floor` in `timeline.py`, not two | Round 0's restart fits at 13 hops |

| patch | seed | not exact | coverage | settled | worst lack | of raw | years | p99, s |
|---|---|---|---|---|---|---|---|---|
| none | 1 | 0 | 0.999952 | 0.99996 | 34 | 15.8% | 6.48 | 20.0 |
| none | 2 | 2 | 0.997496 | 0.998216 | 5,993 | 17.2% | 4.35 | 24.8 |
| none | 3 | 1 | 0.99867 | 0.999921 | 144 | 16.9% | 4.05 | 23.1 |
| `octave` | 1 | 2 | 0.996975 | 0.999976 | 16 | 15.7% | 5.05 | 18.4 |
| `octave` | 2 | 0 | 0.999937 | 0.999948 | 63 | 16.2% | 4.29 | 23.7 |
| `octave` | 3 | 1 | 0.998061 | 0.997298 | 5,980 | 16.5% | 5.20 | 24.9 |
| `gwoffer` | 1 | 0 | 0.999952 | 0.99996 | 34 | 15.8% | 6.48 | 20.0 |
| `gwoffer` | 2 | 2 | 0.997496 | 0.998216 | 5,993 | 17.2% | 4.35 | 24.8 |
| `gwoffer` | 3 | 1 | 0.99867 | 0.999921 | 144 | 16.9% | 4.05 | 23.1 |
| `restartfit` | 1 | 0 | 0.999952 | 0.99996 | 34 | 15.8% | 6.48 | 20.0 |
| `restartfit` | 2 | 2 | 0.997496 | 0.998216 | 5,993 | 17.2% | 4.35 | 24.8 |
| `restartfit` | 3 | 1 | 0.99867 | 0.999921 | 144 | 16.9% | 4.05 | 23.1 |

`gwoffer` and `restartfit` left every saved round the same, byte for byte. So these seeds say nothing for or against them.

`octave`'s coverage is noise. One `incomplete` round costs a run 0.0012, and both sides had three: without the patch in rounds 208 and 465
of seed 2 and round 22 of seed 3, and with it in rounds 70 and 126 of seed 1 and round 742 of seed 3. Its mean life is 4.85 years against 4.96, with
single seeds moving by over a year either way. Only its bytes fell on all three seeds, by 0.2 to 1.0 points. That does not make up for a worst row that covers less.

An earlier trial of `octave`, `gwoffer` and three lesser changes together took six seeds of 330 rounds from 0.985 and 20.4% to 0.9986 and 15.7%.
These runs do not bear out a gain of that size for either alone. To judge so small a change, copy one settled run a hundred times and cut each copy once.

## What models found

**Every figure in this section comes from throwaway models that are not in the project.** They have no detector and no real encodings, and play
one gateway with easy readings. Each cell is coverage, share of raw and the worst-off sensor's years, over whole days on seeds that were not tuned on.

| design | `field` | `steel` |
|---|---|---|
| Sensors choose parents by local prices | 0.986 to 0.999, 17%, 7.3 | 0.62 to 0.76, 51 to 82%, 2.5 |
| The gateway plans from measured links, and sensors fail over | 0.9997 to 0.9999, 12%, 9.5 to 10.0 | 0.72 to 0.999, 16 to 40%, 3.7 to 4.4 |
| **The same, with sturdy delivery of plans, and backups outside the parent's subtree** | **0.99993 to 0.99998, 12%, 9.2 to 10.5** | **0.9995 to 0.99995, 14 to 15%, 3.1 to 4.9** |
| The second, planned for hubs, with plans that arrive at no cost | 8.6 years | 0.997 to 0.999, 18 to 19%, 6.2 to 6.6 |

The second design gave `field` 0.9998 and 9.8 years. Taking one part out at a time showed what each is worth:

| without | the result |
|---|---|
| Measuring the links | 0.43 |
| A planned detour round each aggregator's parent | 0.79. Keeping the detours always on costs 6 years instead |
| Planned backups | 0.87 |
| Staying with a backup that works | 0.998 |
| Pricing the plan by wear | 3.7 years |
| A good frequency for each cell in the twigs | 8.3 years |
| Counting a value only on the first way that it tried | A value counted twice in the second round |

On `steel`, 82% of that design's losses were of sensors whose plan had not come. Delaying a late plan did not help. Delivery with back-pressure did,
and so did waiting for the link reports before the first plan.

A leaf that samples vibration bounds life at 22 years on both sites. Trees in rotation over the true links, without faults, reached 15 on `field`
and 14 on `steel`. No model survived fades.
