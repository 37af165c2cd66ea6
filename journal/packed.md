# The `packed` baseline

`packed` ships every reading, and is the rival that the detector must beat at the worst-off sensor. A weak rival
would flatter the detector, so it has the detector's links, routes, rescue and shifts, and its own coder and
rotation. Its life is set by the gateway's neighbours, who between them relay every bit.

## Where to code

A relay cannot keep last round's 6,000 values, so changes cannot be coded hop by hop. Each aggregator codes the
250 or so values that it keeps into a block, relays pass blocks on unopened, and the gateway opens them. A shift
brings new aggregators, so its first blocks have no reference and are three times as long.

## Coders

Bits a value over one shift of 48 rounds, headers included: `python -m benchmarks.alternatives.coders SITE`.

| coder | `steady`: first round | later | whole shift | `drift`: whole shift |
|---|---|---|---|---|
| by name, with no reference | 22.0 | 22.0 | 22.0 | 22.0 |
| changes, Rice-coded | 18.7 | 7.10 | 7.34 | 7.34 |
| the same, less the neighbour's change | 18.7 | 6.69 | 6.94 | 6.92 |
| range-coded, from the last value and the neighbours' swing | 18.7 | 6.07 | 6.34 | 6.34 |
| with a gain for each sensor | 18.7 | 5.87 | 6.14 | 6.16 |
| **with a running mean** | 18.7 | 5.62 | 5.89 | 5.91 |

The sites' noise alone is 4.9 bits, by calculation. A mean of 3 rounds beat those of 2, 4 and 6 by under 0.06
bits. The constants were tuned on seed 1, which is also the table's.

## A lost reference

A block names the block that it rests on, and the gateway opens it only if it holds that one. Otherwise it asks
that aggregator for a fresh block, within the round.

At first an aggregator that had missed the round's last call started afresh unasked, to save that pass. That was
a wrong guess. Fresh blocks make a round late, a late round loses calls, and one shift began with five such
rounds in a row. Now an aggregator always assumes that its block arrived.

## Rotation

One shift of `steady`, seed 1, with the number of spines fixed. *Neighbours* is the mean charge of the gateway's
six, which a perfect rotation would give each of them. One shift is a small sample: the row for two includes
the five late rounds above, and an earlier shift without them gave 1,411.

| spines at once | neighbours, µC a round | the shift's first round |
|---|---|---|
| one | 1,329 | 1,843 sensors lost, at 29.7 s |
| **two** | 1,516 | whole, at 15.9 s |
| three | 1,523 | whole, at 13.4 s |
| all, of which five formed | 1,598 | whole, at 12.8 s |

One spine would live 6 to 14% longer. But its first round is 14 KB at each of the top relays, which fits neither
their memory nor, on most shifts, the round. So `packed` takes one spine for each 3,200 sensors.

With no spine at all, the branches race and one takes 40% of the mesh. Siblings' slots are also adjacent, so one
long report hides the next, and a hidden child stayed lost for the shift. The first tree of a large mesh is
still of this kind, as the installer plans only one spine, but its slots are spaced by each report's length.

The gap between a child's slot and its parent's is 25 slots, where the detector has 16. With 37 the median
verdict came at 11.9 s and not 8.5 s, for no less charge.

## Results

Half a day, 1,440 rounds after 40 of warm-up, on seed 11. Both ran before the wrong guess above was undone.

| site | worst-off sensor, µC a round | years | neighbours' mean | share of raw | coverage |
|---|---|---|---|---|---|
| `steady` | 1,491 | 4.6 | 1,447 | 13.8% | 0.9997 |
| `drift` | 1,533 | 4.5 | 1,441 | 13.8% | 0.9997 |

Rotation is thus within 3 to 6% of perfect.

## What is still weak

- A shift's first round has little time to spare. On `faults` one of them lacked 2,083 sensors. Each run above
  also lost over 2,000 in one round; on `drift` one of the two spines had not formed. The gateway now passes an
  unacknowledged appointment on, which took such a round of `field` from 2,200 lost to 149.
- On `field`, rounds 30 to 49 cover 0.996. The wider gaps leave round 0 no time to grow a tree at once, so
  `packed` starts on the survey's tree and takes 8 rounds to get within 25 sensors.
- At 6,000 sensors a test holds an aggregator's blocks, model and lists under 12 KiB. At 24,000 on one gateway,
  with six spines, they are 10.8 KB in most rounds. They are 16.7 KB in a shift's first round, which lacks a
  quarter of the sensors, and 18 to 31 KB in the first shift. So `packed` does not keep to 16 KiB there.
- Shorter first blocks would ease both. Their names and values each look about 1.5 bits longer than they need be.

## `classic` needs the same spines

Its pulls do not shrink as they merge either. With one spine it decided none of 4 rounds of `drift`. With two,
one of the first two rounds of a shift was still too late. It now takes one for each 1,500 sensors, and decided
all of 33 rounds, across a change of shift.
