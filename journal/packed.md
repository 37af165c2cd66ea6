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

At first `packed` took one spine for each 3,200 sensors, and wider gaps between slots. One spine was known to be
cheaper, but a shift's first round is 14 KB at the top relays, and it lost 1,843 sensors. The wider gaps left no time to
start round 0 again, and the first tree had no spine at all. All three were measured anew once the detector's relays
waited more patiently. *Neighbours* is the mean charge of the gateway's six, which a perfect rotation gives each of them.

`steady`, 70 rounds, one seed:

| spines | gaps | neighbours in the first shift | in the second | the second's first round |
|---|---|---|---|---|
| two | 25 slots | 2,833 | 1,384 | 2,689 lost |
| two | the detector's | 1,799 | 1,352 | whole, at 12 s |
| one | 25 slots | 1,226 | 1,179 | whole, at 25 s |
| **one** | **the detector's** | 1,237 | 1,205 | whole, at 22 s |

So `packed` now has the detector's timeline, and up to 6,400 sensors the detector's very tree. It gets every gain of
the routing without a line of its own. The last row has the two rules that follow.

- **Memory.** A limit on each report does not bound a fork, which holds two at once. A report may now take only its own
  sensors' part of 9,000 bytes. The rest of a shift's first blocks come in a second pass.
- **Round 0.** The gateway judges the survey after 7 s, when long reports are still on their way. With the restart
  simply switched on, a healthy mesh restarted and lost 1,919 sensors. Long reports now leave their blocks out of that one
  pass, and the gateway counts their contributors. On `field`, round 1 lacks 55 sensors, where it lacked 2,904 and round 11 still 490.

At 24,000 sensors on one gateway, an aggregator's blocks, model and lists peak at 15.5 KB with four spines, and at
11.7 KB with six, for 14% more charge. Six it is: each spine after the first gets 4,000 sensors. The first tree gets its
spines from the installer's own code, by dealing the landmarks out among the gateway's neighbours.

The measure of state changed along the way. It had packed each running mean in full, beside the value that it lies
within a few steps of. By that measure the four spines took 17.8 KB.

## What is still weak

- A shift's first round has little time to spare. On `field` one lacked 866 sensors, and at 24,000 sensors it lacks 4,200.
  Two spines would cover more on poor links, and last a ninth less. Life is what `packed` is quoted for, so it has one.
- At 24,000 sensors the neighbours spend 5,800 µC, where their bytes explain about 3,200. The likely cause is that
  six long reports reach the gateway's one radio at once, and are sent again. It was not traced.
- Shorter first blocks would ease both. Their names and values each look about 1.5 bits longer than they need be.

## `classic` needs the same spines

Its pulls do not shrink as they merge either. With one spine it decided none of 4 rounds of `drift`. With two,
one of the first two rounds of a shift was still too late. It now takes one for each 1,500 sensors, and decided
all of 33 rounds, across a change of shift.

## On the planned firmware

All of the above was on grown trees. On links that follow distance those collapse, so `packed` could not be the rival
there. It and `classic` now run on the planned firmware, through three hooks, and get every change to it unasked.

| hook | the detector | `packed` |
|---|---|---|
| An aggregator's `Digest` | merges summaries | adds its block to its children's |
| The gateway's `Files` | file summaries | open blocks, and ask again only for those that are lacking or unreadable |
| `Graph.value_bytes` | 0 | 0.75, so `planner/spines.py` deals the trunk out among several ways |

`classic` needs only the third. Its queries now reach only the aggregators, where they flooded every sensor, which
makes it stronger than the 2007 scheme. `raw` never shared any firmware, and is unchanged.

### Clusters

Bits a value, with the real coder on a first schedule's clusters. More and smaller blocks cost 5%.

| site | clusters | first round | later |
|---|---|---|---|
| `steady`, the detector's trunk | 22 | 18.8 | 5.50 |
| `steady`, dealt out | 57 | 20.1 | 5.77 |
| `steel` with lorries, the detector's trunk | 27 | 17.4 | 6.18 |
| `steel` with lorries, dealt out | 91 | 19.1 | 6.47 |

The detector's trunk is no option all the same. A shift's first blocks are 14 KB, and a sensor has room for 7.

### Prices

These are paper days: eight schedules from the real planner, on the survey, with charge by its own reckoning and no
backups or faults. Cells are the worst-off sensor's µC a round.

| how slowly prices rise | price of air | duty, µC | most bytes on a way | `steady` | `steel` with lorries |
|---|---|---|---|---|---|
| 3 | 0.02 | 450 | 1,600 | 1,983 | 927, with up to 255 aggregators and no time for them |
| 10 | 0.02 | 450 | 1,600 | 1,901 | 1,205 |
| 10 | 0.02 | 900 | 2,500 | 1,778, but its first blocks do not fit | |
| 4 | 0.3 | 900 | 1,700 | 1,937 | 1,045 |
| 3 | 1 | 900 | 1,700 | 1,858 | 1,058 |

We took 4, 0.5, 900 and 1,700, between the last two rows. On `steady` the worst-off is within 12% of the mean of the
gateway's six neighbours in all but one trial, so prices have little left to give there. The bytes decide. Taking the
gateway's own neighbours off the fixed trunk changed nothing, which was a wrong guess.

### Played

Each is one run of 480 rounds, metered from round 120, on seed 1301. That is one shift and one change of schedule, so the
worst-off sensor is one that is on duty throughout, and a day gives more. No whole day has been played.

| site | coverage | of raw | the worst-off sensor | the sixth worst | the median |
|---|---|---|---|---|---|
| `steady` | 1 | 12.5% | 2,166 µC | 1,771 | 343 |
| `steel` with lorries | 0.9993 | 18.8% | 4,743 µC | 3,439 | 393 |

An earlier run on `steady`, before the prices above and before a run of fragments had one acknowledgement, gave 2,400 µC over
420 rounds. On grown trees `packed` lasted 5.05 years on `steady`, which is 1,356 µC. It has not been shown to be as strong
there on this firmware, so on even links that figure remains the one to beat.
