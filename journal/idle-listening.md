# Listening for strays only when there is trouble

Figures are single *quick* runs, as in [the entry on the cells](mesh-cells.md): one arm of about 3,200 sensors, eight or nine free schedules of 16 rounds, and no check of verdicts.
Charges are µC a round for the 20 worst. About 50 µC of their sum is noise, but a single term is good to about 5.

## The problem
Every sensor listened in three sweeps of the backups and in six of the fallback, or eight under fades. That was 193 of the 899 µC of the 20 worst on `traffic`, and 234 of 1,103 on `fades`.
Counting the loads showed how little it bought.

| in a round | `traffic` | `fades` | `shallow` |
|---|---|---|---|
| Seats that need the backups | 1.9 | 15 | 2.5 |
| Copies, from children that missed their confirmations | 7.5 | 23 | 14 |
| Sensors whose own value takes the fallback | 0.12 | 0.6 | 0.25 |

Of 28 cut links of the trunk, none needed the fallback, since the detours served them. What does need it is the death of an aggregator, about once in 300 rounds.
Its cluster is a section of the deck with the aggregator in the middle, so most of its children have no helper in another cluster, and the backups only lead round in circles.

The roofline is one listen for each way, 44 µC. A collision sounds like silence, so a sleeping sensor cannot be woken any more surely than it can be sent a load.

## The rules
- **The fallback:** two sweeps, and all of them for a sensor that is *alert*. That is one that has had cargo there, has failed in the backups, is in a storm, or is on the trunk and has seen a break.
  An installer's schedule, and one for a mesh whose sensors are dying, still open all. So does one for fading links, since [the whole runs](#whole-runs); the figures for `fades` below have two sweeps.
- **The backups:** the trunk and the dearest twentieth are *thrifty*, and listen in sweeps 0, 2 and 4. They open all five while they lack values that they had in the last round.
  Every other sensor now listens in all five. That costs the median sensor 35 µC and the worst nothing, and keeps loads out of the fallback.

| cells are the 20 worst, and coverage | `traffic` | `fades` | `shallow`: loads left to the fallback |
|---|---|---|---|
| Before | 899, 0.99996 | 1,103, 0.99995 | |
| Two sweeps of the fallback; all listen in three of the backups, and in five while they lack values | 759, 0.99988 | 986, 0.99985 | 1.6 |
| **The same, and all five but for the thrifty** | 706, 0.99994 | 1,008, 0.99993 | 1.1 |
| The thrifty do not open more when they lack values or have had cargo | 841, 0.99977 | 994, 0.99969 | 2.0 |
| The thrifty listen in two sweeps | 859, 0.99987 | 981, 0.99977 | 2.3 |

By the ledger's terms, the fallback's idle listening fell from 126 to 49 on `traffic`, and from 189 to 89 on `fades`. The backups' rose from 67 to 75, and from 87 to 95. So the gain is about 70 and 90 µC, and the rest of the first column is luck.

## What it costs: the round in which an aggregator dies
In each run 27 or 43 aggregators were cut off for one round. A cluster has about 130 members. Cells are the mean of the readings lost at each death, with the tail of lost branches given apart.

| the fallback's calm sweeps | readings | deaths that lost a whole branch |
|---|---|---|
| All six, as before, in three runs | 3, 13, 17 | 0 of 113 |
| The first three | 18 | 1 of 43 |
| The first two, in three runs | 24, 31, 48 | 1 of 98 |
| The same, and neighbours that fail in the backups are alert | 20 | 0 of 43 |
| **The same, and the trunk is alert after a break** | 22 | 1 of 43 |
| Only the first | 64 | 0 of 27 |
| The first two, with the ways tried in the order of their cells | 28 | 0 of 27 |
| Sweeps 2 and 4; sweeps 1 and 3 | 19 to 28; 35 | 0 of 86; 2 of 43 |
| The first two for the dearest 4%, and six for all others, in two runs | 15, 21 | 1 of 86 |
| One for the trunk and the dearest 5%, and six for all others | 33 | 0 of 86 |

These tails are heavy, so only the first and the sixth row surely differ from the others. At one such death in 300 rounds, the rule costs a full bridge about two readings in 100,000. I took that for a tenth of the worst-off sensors' charge. [Whole runs](#whole-runs) showed a dearer bargain.

The last row is [a patch](patches/fallback-thrift-by-price.patch) on d149b3d9. It and the one before were no better than the same rule for all, because nearly every way leads through a hub, and the hubs are the dear ones.

## Wrong guesses
- **That the late sweeps matter most,** as a cluster needs time to get out of the dead zone. The traces showed loads that collide at one hub, in whichever sweeps are open.
- **That a relay should try its parent again** rather than step aside, since the parent has just confirmed it. Loads left to the fallback rose from 1.6 to 2.1 on `shallow`, and from 1.8 to 4.9 under fades. A link that has failed once is mostly a poor one.
- **That copies come from bad frequencies.** Answering a question on the question's own frequency left 12.8 copies a round, against 12.3.
- **That fewer cells would do.** With half as many, the thrifty saved 6 to 10 µC, and half as many loads again reached the fallback. On `shallow` the 20 worst paid more.
- **That short rounds lacked their second confirmation.** With 40 sensors, rounds of 2 s and a loss of 30%, 16 seeds lost 0.29 readings a round before the second sweep came, and 0.99 after.
  The cause was adoption: with one try, sound seats fail twice running, and each vain proposal costs a round. Without it they lose 0.30. Trying again unasked makes that 0.24, and the second confirmation 0.13.

## Not built
| option | why not |
|---|---|
| One way of recovery in place of two | The backups run towards an aggregator and the fallback towards the gateway, so one order of cells cannot serve both. With only the fallback, ten loads a round would cross the hubs, at 200 µC each |
| Ending copies | A child that has heard nothing cannot tell a lost confirmation from a dead link, and one in five of them is right to doubt. A copy that its parent takes ends there, and costs the 20 worst about 10 µC |
| Shorter trains for a silent child, with denser scans after a reboot | A quarter of the length would save a hub about 15 µC, and `shallow` a point of raw. But a reboot would cost over 10,000 µC |
| A parent invites for four rounds, not eight | It saved 9 µC and 0.1 points of raw in one run. Reboots last up to eight rounds, and the gateway's own invites come late |

## A sensor whose ways are all cut
It used to try its other neighbours only after five of them had invited it in vain. Where the cut also stops the downlink, the gateway cannot ask for those invites, and one sensor of a ring waited 75 rounds.
Now it searches once its value has been left with it twice running, and tries six contacts a round in the order of their cells. That needs no memory of inviters or of turns, and the sensor was back in five rounds.
A first form searched only in the detached state, which each vain invite ends.
Choosing among the contacts as among planned ways missed all those further from the gateway, whose cells come first.

## Where `shallow`'s bytes go
A real run of 450 rounds before these rules took 23.0% of raw: own frames 14.5, confirmations 3.0, the trunk 2.2, beacons 1.7, backups and fallback 1.1, and the downlink 0.7.
In a quick shift, first tries alone were 12.65 points, retries 1.2 and questions 0.24. First tries and the trunk leave five points for all else, which took eight. No single term could give the three.

## Whole runs
These are short runs of `oddspan run` on a fresh seed, 6211, before and after the commit that made the two rules. The trunk's alertness came later. Every verdict was checked, and none was wrong.
Short runs understate life, and the single worst sensor is mostly luck.

| site | coverage | of raw | the 20 worst, the 100 worst | years | `incomplete` |
|---|---|---|---|---|---|
| `traffic`, 840 rounds | 0.99980, 0.99968 | 12.5%, 12.7% | 1,285, 1,191; 1,021, 934 | 4.6, 4.4 | 0, 0 |
| `storms`, 600 rounds | 0.979, 0.972 | 19.9%, 20.6% | 1,961, 1,819; 1,442, 1,416 | 2.7, 2.9 | 1, 5 |
| `restless`, 840 rounds | 0.99941, 0.99899 | 14.7%, 14.7% | 1,619, 1,567; 1,264, 1,187 | 3.6, 3.1 | 0, 0 |
| `steel-fades`, 600 rounds | 0.9988, 0.9953 | 18.0%, 17.7% | 2,702, 2,655; 2,075, 1,991 | 2.1, 2.0 | 0, 1 |

**The 20 worst gain 2 to 7%, the single worst sensor is worse in three rows, and coverage is worse in all four.** Under fades two rounds each lost over 2,600 sensors, where the worst had been 759. That is no bargain for 47 µC, so a schedule for fading links opens all sweeps again. That was not scored.

On `traffic` most of the difference falls in the rain, which costs 2 dB. No sensor takes that for a storm, so the fallback stays asleep. With the later changes, a quick run in lasting rain left 0.37 readings a round stuck, against 0.22 with six sweeps.
A flag from the gateway, which knows that it is losing readings, is the next thing to try.
