# The `packed` baseline

`packed` ships every reading, and is the rival that the detector must beat at the worst-off sensor. A weak rival
would flatter the detector, so it has the detector's links, routes, rescue and shifts, and its own coder and
rotation. Its life is set by the gateway's neighbours, who between them relay every bit.

The sections up to "On the planned firmware" were measured on grown trees, which are deleted, with shifts of 48 rounds.
Today's design is in those from "A whole day collapsed" on.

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
worst-off sensor is one that is on duty throughout, and a day gives more.

| site | coverage | of raw | the worst-off sensor | the sixth worst | the median |
|---|---|---|---|---|---|
| `steady` | 1 | 12.5% | 2,166 µC | 1,771 | 343 |
| `steel` with lorries | 0.9993 | 18.8% | 4,743 µC | 3,439 | 393 |

An earlier run on `steady`, before the prices above and before a run of fragments had one acknowledgement, gave 2,400 µC over
420 rounds. On grown trees `packed` lasted 5.05 years on `steady`, which is 1,356 µC. It has not been shown to be as strong
there on this firmware, so on even links that figure remains the one to beat.

## A whole day collapsed

The first whole days, on seed 7101, gave `steady` 0.9985, 12.9% of raw and 3.8 years. `steel` gave 0.66, 113% and 0.85 years.

`steel` was sound until round 1,159, when a shift was due to change. That round lacked 2,057 sensors, and the same 1,622 of them
lacked in each of the next 60. Verdicts came at the deadline, and the air rose from 20% to 29% of raw. So the gateway was calling
for something long that never came. By round 1,380 half of the mesh was out. That day was not replayed. The cause below fits those
signs, and a small site shows it.

A way whose references are lost must send fresh blocks in a call, at three times their usual length. If they do not fit the call's
time, none arrives, and the next round is the same. Nothing bounded a way's depth, and nothing bounded its size either: the planner
assumed that sensors join their nearest aggregators, and on paper one way of `steady` got 3,956 sensors where 2,266 fit.

| change | evidence |
|---|---|
| Each round that restores no reference halves the reports of the next one's calls | 1,200 sensors, rounds of 10 s, all references lost: 1,090 still lacked after seven rounds. With it, none lacks in the fifth |
| A way must fit the standing pass, and a call with a long answer | The longest planned pass in played runs of `traffic` is 398 slots, of 473 |
| A member pays a *toll* for its whole way, which rises as that fills | With room for 400 sensors, the fullest way of six shifts has 341, where it had 529 |

Two other cures were not built. An aggregator could keep its last acknowledged model too, but has no room for two. A fresh block could
leave out its names, which the gateway can know. By estimate it would still be twice as long as a usual one.

## Blocks grew during a shift

The coder had been tuned on shifts of 48 rounds, and shifts now have 360. Gains were in 64ths and spreads in 16ths of a step, and each
update rounded down. Bits a value on eight real clusters, with 589 sensors:

| | `steady`: rounds 1 to 39 | 40 to 199 | `traffic`: 1 to 39 | 40 to 199 |
|---|---|---|---|---|
| before | 5.79 | 6.01 | 6.41 | 6.76 |
| **finer units, longer memories, and the unrest** | 5.75 | 5.59 | 6.30 | 6.33 |

The *unrest* widens a sensor's spread where those just before it have exceeded theirs. Alone it saves 0.17 bits on `traffic`, and costs
0.02 on `steady`. With the finer units, rounding to the nearest saves only 0.01. A trend for each sensor with a mean of 8 rounds saved 0.07, which was not
worth its memory. Weighting the swing by the gaps in the roster saved nothing.

## Ways by their real cost

Gaps and loads had still been the detector's, which grow as the 0.6th power of the sensors. Reports were late, so relays listened in
vain, and the gateway made its neighbours busy. `planner/bulk.py` now prices a hop by the ruler.

These are paper days on the links that a census measured, on seed 7201, all by the new reckoning. Cells are the worst-off sensor's µC, the
mean of the six worst, and the number of aggregators. Each is one trial, and 50 µC is noise.

| planner | `steady` | `traffic` |
|---|---|---|
| before | 1,807, 1,480, 83 | 1,186, 1,159, 84 |
| real costs, and a limit in time | 1,623, 1,535, 136 | 1,190, 1,083, 141 |
| with tolls | 1,589, 1,535, 132 | 1,137, 1,097, 132 |
| **with dearer lossy links and aggregators, and air priced by the gateway's neighbours** | about 1,540, 1,440, 52 | 1,193, 1,126, 134 |
| the same, with 700 slots for a way instead of 368 | | 1,024, 986, 162 |

The product's price of air lies between two trials on `steady`, which gave 1,539 and 1,600. On `traffic` the paper shows no gain: the limit in
time takes back what the rest gives. The last row would need a longer standing pass, which leaves a call no time for fresh blocks.

Played runs corrected the paper five times.

- **More aggregators make more blocks.** Each costs about 6 bytes, for its header and its first values. With 90 on `steady` the gateway's
  neighbours spent 1,527 µC, and with 51 they spend 1,456. So where those are the worst off, their price is added to that of air.
- **More hops break more often.** Six ways passed the limit of 0.25 breaks a round, so the gateway took its links to fade, and the mean sensor spent 550 µC
  instead of 485. Breaks now count for each pair of ways, and lossy links cost more.
- **A receiver is deaf while it takes a long report.** Its other children then sent up to four copies along detours, at 5,000 to 12,000 µC for
  an escort. Waking the detours four beats later, and waiting longer for receipts, was a wrong guess: five of 180 rounds lost a branch.
  Now they are woken as early as ever, and only the copy waits.
- **Escorts fell asleep before a long copy came,** by the arithmetic of a detour round a dead hub. That lost 1,340 sensors twice. They now stay awake half as long again.
- **A mend hung one way on another.** That hub spent 3,650 µC, where the next worst spent 2,800. A mend now keeps to its own way if it can.

### Played again

`traffic`, seed 7201, rounds 60 to 899, with the ledger's meters. That spans two changes of shift, so it understates a day's life. The rest of the
firmware changed a little between the two runs too.

| | coverage | of raw | the worst-off sensor's years | the 20 worst |
|---|---|---|---|---|
| before | 0.99984 | 19.0% | 2.62 | 2,074 µC |
| after | 0.99996 | 18.2% | 2.74 | 1,902 µC |

Seed 7203 gave 0.99993, 19.5% and 3.10 years over rounds 60 to 599. On `steady` the gateway's six neighbours spend 1,456 µC within a shift, where
they spent 1,516 early in one. Their reports take 992 of that, against 800 for the bare bytes without any loss.

`classic` shares the planner, and long thin ways harmed it. So where verdicts need calls, air is dearer and a way must leave time for two.
These are rounds 110 to 219 of `traffic`, seed 7203, within one shift:

| `classic` | incomplete rounds | of raw | years |
|---|---|---|---|
| the old planner | 1 | 19.2% | 0.95 |
| `packed`'s ways | 4 | 20.2% | 0.72 |
| time for two calls, air at 0.5 | 1 | 19.5% | 0.79 |
| **time for two calls, air at 3** | 1 | 18.7% | 0.84 |

### What is left

- The few hubs near the gateway carry a way in most shifts. Longer ways would spare them 14% on paper.
- A final call whose acknowledgements are lost is offered about 50 more times, which costs its sender some 4,000 µC.
- A way that is late makes all of the gateway's neighbours busy in the fallback, though no value will come there.
- The planner reckons one pass a round for `classic`, which makes two or three.
- Where a round has no time for any call, a lost reference stays lost until the next shift.
