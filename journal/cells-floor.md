# What bounds the cells

Figures are from `shallow` (seed 5101) at 2c98d2ff, in single ledgers. A *calm shift* is 25 rounds of a measured schedule that was handed out for nothing.

## Charge
The worst-off sensors were thought to spend their time off the trunk as parents. They do not: in its second shift the worst had no child at all, and paid about 280 µC a round.

| µC a round | a resting leaf | its least | why it stays |
|---|---|---|---|
| Sleep and sample | 100 | 100 | The ruler |
| Its frame | 21 | 21 | Coverage needs one in every round |
| Its confirmation | 26, or 50 by an echo | 26 | It also brings the time |
| The fallback and the downlink | 66 | 44 | [Idle listening](idle-listening.md) |
| The backups, if it helps anyone | 0 to 110 | 0 | The same |

A parent pays 27 for each child, which is the ruler's price of a frame, and 43 for its family: two confirmations, or one and a listen for questions. Retries add about 3 for each child.
So the exchange is within a sixth of its least for a family of 15. What is left to win is how many children a hub has, and that is the planner's.

## Bytes
[A later entry](shallow-bytes.md) has whole days, and more options.

Raw collection takes 230 bytes a sensor here, so 20% is 46.

| points of raw | a calm shift | rounds 60 to 420 | least |
|---|---|---|---|
| First tries: 24 bytes for a leaf, 35 for a parent | 11.2 | 12.5 with the next row | 11.1 |
| Retries and questions | 1.0 | | 0.3, at the best links' loss |
| Confirmations | 1.65 | 1.95 | 0.6, for large families |
| Backups and the fallback | 0.5 | 0.9 | 0.1, without copies |
| Beacons | 0.9 | 1.4 | 0.2, for reboots alone |
| The trunk, with calls and detours | 1.1 | 2.25 | |
| New routes and their notices | 0 | 0.6 | |
| All | 16.4 | 19.6 | |

A mesh of 800 sensors with two gateways has 147 bytes of raw for each. Its own frames take 20.3 points, and could not take under about 17.6.

## A whole day
With [better knowledge of the links](link-knowledge.md), at dee7898c, one checked day of `shallow` covered 0.99988, took 21.5% of raw and projected 8.2 years. The worst paid 836 µC and the 20 worst 769.
So it keeps its target of life, and **misses that of bytes.** Short runs take 19.0% and 19.7%, and understate a day.

| points of raw | |
|---|---|
| A median round of the first shift | 17.3 |
| A median round from the eighth hour on, but for the rain | 20.3 |
| Bursts: about twelve schedules, the rain and a census | about 1.5 over the day |

Trains for the sensors that have died add up to 0.7 by the day's end. I did not take a ledger of the rest of the rise. The likely cause is that worn hubs hand their children to poorer links, which is what buys the life.
Most of the lost coverage was six rounds, from 1,511 on, which I did not trace.

## Beacons for children that are not missing
A parent cannot tell a dead link from a reboot, and sent nine trains for each: 11 KB and 8,600 µC. Dead links are the commoner. In a calm shift parents sent 4.2 trains a round, and the gateway's helpers 0.7.

| option | trains of parents | 60 reboots among 700 sensors: rounds lost after their return, on three seeds |
|---|---|---|
| Before | 4.2 | 21, 48, 37 |
| A parent invites for three rounds, and the gateway after that | | 56, 88, 65 |
| For two, and the gateway's helpers take its lane ([the patch](patches/parents-invite-for-two-rounds.patch)) | | 62, 79, 98 |
| **The gateway tells a parent to stop** | 2.8 | |

The gateway's requests are parcels, and those fail just when many sensors are off. A lost order to stop costs only what the trains did before. It is sent when a child complains that its parent has just fallen silent,
unless that parent or one of its children is missing. Beacons fell from 0.93 points to 0.60, and the parcels took 0.02. Half of the remaining trains are for children that were silent in a single round.

## Options that I did not build
| option | arithmetic |
|---|---|
| A worn parent listens for no questions | It saves 22 µC, but a large family then sends 0.1 copies a round. With the cells that those open, the gain is about 5 |
| Another size from which a family gets a broadcast | A child without one costs 4.8 bytes a round in doubts, and one with it 1.2. A broadcast pays from 5.7 children on, and the limit is six |
| Rice codes for the changes, with or without their median | Nothing under 10 values, 9% at 30 and 13 to 17% at 60. That is 0.1 points, and 5 µC at an aggregator |
| Confirmations and questions on the echo's frequency | Two in five copies come from the eighth of the mesh that lies in the Wi-Fi. But a child that has missed the echo often has a notch there, and would miss all |
| A second listen for questions | It pays where it spares a copy in one round of 20. Families in the Wi-Fi send one in 16, and others far fewer |
| Trains of half the length | They would save 0.5 points, and a reboot would cost its sensor over 10,000 µC |
| Rarer trains for sensors that have long been dead | They take up to 0.7 points by the end of a day, but a repaired sensor would wait twice as long |

## Known issues that were traced
- **Many small revisions** cost one early schedule. Labels name each sensor whose version is not the one that its cluster lists, which adds half a point, so the shift ends. Sending only the aggregators new lists would be cheaper, and is not built.
- **Many reboots at once.** Of 60 on each of two seeds, 22 and 17 missed their first whole round. Four were off and on again between two rounds' cells, so nobody could know. Three to five came on as the only train was passing or over.
  Four or five heard two trains in one lane, and most of the rest had none. So about seven in eight is the most that trains at a round's end can give, and today's mean is three in four.
  Over twelve seeds it is 0.75 both at 2c98d2ff and with the order to stop, and six pass in each. The marks moved from seeds 1, 3 and 4 to 0, 1, 2 and 4.
- **The census's rounds** take 8% of raw and 21% for the probes. Two probes a round would keep three of four rounds under a fifth, and put off the first measured schedule. The promise is of the steady state, so that is now [a limit](../docs/mesh.md#limits).
