# The shape of the tree, and where counts begin

*This mechanism has gone. Its code last stood at 06183f1.*

A site lives as long as its worst-off sensor, and the tree decides who that is. On the reference span a
vibration sensor costs about 580 µC a round as a bare leaf, so no tree does better. A plain shortest-path tree
metered 1,588 µC: it gives the gateway's neighbours every child that they can hear.

## Options

All are in `benchmarks/alternatives/trees.py`.

| tree | what it is |
|---|---|
| `shortest-N` | Least ETX. A relay counts once its subtree is greater than N |
| `shortest-polished` | `shortest-60`, then local search on the charge model |
| `laid` | Whole paths of trunk laid towards crowded regions; the rest hang on the nearest trunk node |
| `default` | `laid`, then the local search. A trunk node with over 140 sensors nearest to it draws a path |
| `crowd-N` | `default` with N in place of 140 |

By the model, mean of 12 spans of 6,000 sensors that were not tuned on (`tests/mesh/routing/meshes.py`, seeds
201 to 212):

| tree | worst-off, µC | air bytes a sensor | trunk nodes | height | most values kept |
|---|---|---|---|---|---|
| `shortest-20` | 2,016 | 36.5 | 243 | 9.2 | 126 |
| `shortest-60` | 1,667 | 33.3 | 81 | 7.9 | 314 |
| `shortest-120` | 1,566 | 32.8 | 41 | 6.8 | 447 |
| `shortest-polished` | 731 | 33.7 | 67 | 10.5 | 156 |
| `laid` | 1,228 | 32.1 | 77 | 14.0 | 135 |
| `crowd-70` | 687 | 33.6 | 92 | 12.9 | 141 |
| **`default`** | **678** | 33.2 | 73 | 13.5 | 141 |
| `crowd-280` | 684 | 32.8 | 53 | 13.1 | 163 |

On the meters: reference sites of seed 23, 120 rounds, no rotation, at commit a6bd52a.

| tree | `steady`, µC | of raw | `drift`, µC | of raw |
|---|---|---|---|---|
| `shortest-20` | 1,739 | 8.93% | 3,656 | 11.87% |
| `shortest-60` | 1,588 | 8.19% | 3,521 | 9.68% |
| `shortest-120` | 1,551 | 8.06% | 3,269 | 9.05% |
| `shortest-polished` | 708 | 8.10% | 1,840 | 9.54% |
| `laid` | 1,070 | 7.94% | 2,013 | 9.80% |
| `crowd-70` | 688 | 8.20% | 1,738 | 10.11% |
| `default` | 758 | 8.19% | 1,724 | 9.93% |
| `crowd-280` | 676 | 7.97% | 1,792 | 9.32% |

The 758 was a repair's doing. With that seed a neighbour of the gateway that is dear to sample ended the run
with two twigs that it did not start with, and repairs were then allowed 20% of overload. At cb5d33c, with 8%, it
meters 670 µC and 8.17%; `drift` meters 1,582 µC and 9.89%.

## What decided it

- **The local search does most of the work**: 1,667 to 731. Laying the trunk first gains 7% more, for three
  more levels of height.
- **Where counts begin hardly matters once the tree is polished.** Halving or doubling the crowd moves the
  worst-off sensor by 1%. `crowd-280` saves 1% of the air bytes, but keeps more values in one sensor.
- **The six neighbours of the gateway are the limit.** In the polished trees the eight hottest sensors lie
  within about 5% of each other, and the hottest is usually a vibration sensor that must carry 550 to 850
  others. Fifteen settings of the builder's weights all gave means between 673 and 689 µC.

## The model against the meters

Seed 23, 60 rounds, the model given the trunk's measured passes and summary bytes. Metered less predicted:

| sensors | 1st percentile | median | 99th |
|---|---|---|---|
| twigs | -30 µC | -3 | +29 |
| trunk, `steady` | -55 | +5 | +53 |
| trunk, `drift` | -155 | -88 | +33 |

Air bytes on `steady`: 199,800 predicted, 192,600 metered. Under `packed` the model is 12 to 18% too high at
the gateway's neighbours.

## Wrong guesses

- The first model left out what a twig spends when it misses its parent's frame and stays attentive: 17 µC a
  round at 5% loss, for every twig.
- A reply of several frames costs more than its frames. On `drift` the first model was some 300 µC short at
  the top of the trunk; it now adds a fitted 27 µC at each end for each further frame.
- The search first rejected 78% of the moves that it tried. Convexity was blamed, and correcting for it changed
  nothing. The cause was stale prices, and fixing that cut the build from 4.5 s to 2.9 s.

## Repairs and the schedule

The first schedule left its spare slots at the start of the round. Moving a subtree one level down then moved
every cell in it, and the death of a trunk node changed 58 routes on average. Each of these helped:

| change | routes changed, mean of 20 deaths |
|---|---|
| spare slots between the trunk and its twigs, and a new parent priced by the cells that it would move | 58 to 41 |
| a great twig that would upset the schedule becomes a limb (on a later tree) | 39 to 31 |

Priced by charge alone, one repair on `faults` hung a branch on the far end of another and took the trunk from
13 levels to 24. Height beyond the mesh's own now costs by its square.
