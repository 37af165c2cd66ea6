# A trunk or none

*This mechanism has gone. Its code last stood at 06183f1.*

Two benchmarks showed the first tree choosing badly. A chain of 100 hops refused every round. And on the
built-in bridge `packed` outlived `detector` at 200 and 600 sensors, although its tree is one that `detector`
may use.

## Small meshes

The builder already compared two trees, but three things leant towards the trunk. Twigs more than eight levels
deep were fined 10% a level, and the bridge has 12 hops at any size. The "trunkless" candidate could still
promote relays while it was polished, so it was not `packed`'s tree. And the trunk was priced for one channel of
steady readings: the model gave 582 µC at 600 sensors, and the radio alone metered 753.

Now the second candidate may not count at all, it is fined from 15 levels, and the trunk is priced with half as
many summary bytes again. Life in years and share of raw, seed 301, 40 rounds:

| sensors | `detector` before | `detector` now | `packed` |
|---|---|---|---|
| 200 | 10.2, 11.4% | 11.0, 8.4% | 11.0, 8.4% |
| 600 | 8.0, 10.2% | 10.1, 8.3% | 10.1, 8.3% |
| 1,000 | 9.2, 8.9% | 10.1, 8.3% | 10.1, 8.3% |
| 1,400 | | 9.8, 8.2% | 10.1, 8.1% |
| 2,000, with a trunk | 10.4, 8.1% | the same tree | 9.0, 8.1% |

The fine had assumed that deep twigs are slow to mend. At this depth they are not. Eight relays of the
600-sensor bridge were killed, one to a run. With no trunk, no live sensor missed a round and the latest verdict
came at 13 s. With the trunk, six sensors missed one round and the latest came at 15 s. Single deaths were also
mended within the round at 26 levels (18 s against 15 s), so 14 is cautious. Many deaths at once were not
compared.

## Deep meshes

The chain got 11 levels of trunk above 90 of twigs. Its standing pass ended at slot 2,906, and no plan could go
down. Time had been a fine on the trunk's height, which the search dodged by making twigs deep. Now each
candidate is scheduled, and timed by the firmware's own appointments.

| tree for the chain | slots needed, of 3,000 | result |
|---|---|---|
| short trunk, deep twigs | 3,041 | every round refused |
| 95 levels of trunk | 3,011 without spare slots | not played |
| no trunk | 3,042 | 5 of 6 complete, at 29.9 s |
| **no trunk, no spare slots** | 2,818 | 40 of 40 complete, at 28.2 s |

A strip of 3,000 sensors and 71 hops also completed more rounds without a trunk: 30 of 30 with 7.9 years, against
27 of 30 with 9.2. The second candidate is still built only up to 1,500 sensors, so that strip keeps its trunk.
On 6,000 sensors it doubles the build, to 14 s.

## A wrong guess: no trunk for every deep mesh

The first rule dropped the trunk whenever it had no time for a further pass and the final call. Without faults
that looked better. On a strip of 6,000 sensors and 50 hops it completed 24 of 24 rounds against 22, with the
same life. Then relays were killed. Orders run down twigs at 28 slots a hop, and only until the last bell, in
slot 1,744. A twig phase that ends at 1,500 leaves them a few hops. Rounds until the dead relay's subtree was
back, of 21 played:

| chain | no trunk | trunk |
|---|---|---|
| 40 hops | 0, never | 2, 2, 2, 2 |
| 50 hops | never, never | 2, 2, 16, over 21 (4 sensors short) |
| 55 hops | never, never | 4, 4, 9, 16 |
| strip of 71 hops | never, never | never, never |

So room for orders ranks above charge, and a trunk stays while one called pass fits. That costs a chain of 40
hops a third of its life (8.8 years against 13.5), and one of 55 hops two incomplete rounds in 40.

Beyond 55 hops neither tree can be mended. That needs bells after the twig phase, or a round given up to orders.
