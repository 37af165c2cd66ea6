# Where a shallow bridge's bytes go

**A shallow bridge still takes over a fifth of raw.** Two changes to the cells save about half a point, and it needs one to five.

`shallow` is 3,000 sensors on 1 km of `steel`, with lorries. Its bytes were booked by purpose in one process, as `benchmarks.ledger` does, and no verdict was checked.
A *day* is rounds 240 to 3,119. A *restart* boots every node from its flash of round 400 of seed 9201, makes no new schedule, and plays 80 or 120 rounds.
Restarts are paired, so their cells agree within about 0.05 points. Two days soon get different schedules, and differ by about half a point through luck.

## The problem
Raw takes 201 bytes a sensor on seed 9201, and 233 on seed 9202. So a fifth is 40 or 47 bytes, of which each sensor's one frame takes 24.

| points of raw over a day | 9201 at 4a966edf | with the two changes | 9202 at 4a966edf | with the two changes |
|---|---|---|---|---|
| Own frames, with retries and questions | 14.64 | 14.61 | 12.52 | 12.55 |
| Confirmations | 2.68 | 2.25 | 2.14 | 1.82 |
| Backups and the fallback | 1.28 | 1.29 | 1.00 | 1.06 |
| The trunk, with calls and detours | 3.28 | 3.19 | 3.19 | 3.21 |
| Beacons | 1.84 | 1.77 | 1.49 | 1.47 |
| The downlink, notices and the census | 1.35 | 1.37 | 1.24 | 1.13 |
| **All** | **25.1** | **24.5** | **21.6** | **21.2** |
| The worst sensor and the 20 worst, µC | 874, 798 | 838, 791 | 1,032, 836 | 964, 809 |
| Readings lost, of 8.5 million | 2,733 | 1,736 | 2,070 | 1,250 |

Only the fall in confirmations is beyond luck.

The first shift takes two or three points less than the day. Later ones spare the worn hubs, so the parents grow from about 750 to over 1,000, on poorer links, and the trunk grows longer.
Each schedule takes nearly 1 MB to send and 0.35 MB to announce. In the rain seed 9201 took up to 32%.

## What was changed
A restart had 68 children a round that had heard no confirmation, and 11 of them went on to send a needless copy. Another 12 had missed the word that they were lacked.
Those waited for the second sweep, in which every ancestor then sent one more frame, and got one more confirmation.

| in restarts, each on top of the row before | points of raw for the cells, backups and fallback | the 20 worst, µC | kept |
|---|---|---|---|
| 4a966edf | 17.41 | 1,438 | |
| **A small family gets a broadcast at 2.5 recent questions, not 1.2** | 17.16 | 1,417 | yes |
| **A child of a large family that has missed its confirmation listens for the next** | 16.91 | 1,412 | yes |
| **So does any child that has lately been lacked** | 16.87 | 1,406 | yes |

At 1.2, two questions by chance began a run of broadcasts. A broadcast costs a frame in every round, and a question two frames once.
The second listen costs 22 µC in the rounds in which it is made. The median sensor's charge did not change.

Other sites were played to round 240, and these figures are of the last 120. The two runs of a row have different schedules, so their charges differ by luck too.

| site | points for the cells, backups and fallback | the 20 worst, µC | the median, µC | readings lost |
|---|---|---|---|---|
| `traffic`, 6,000 sensors | 10.81, 10.61 | 1,557, 1,562 | 379, 380 | 26, 37 |
| `steady`, 1,500 | 17.00, 16.87 | 1,106, 1,108 | 347, 359 | 0, 0 |
| `steel` with fades of 3 s, 1,500 | 25.30, 24.52 | 1,780, 2,076 | 405, 408 | 8, 16 |
| The same, on another seed | 23.63, 22.99 | 1,851, 1,786 | 473, 466 | 10, 3 |

So they do nothing for the life of `steady`. I did not trace its median, or the 20 worst of the third row.

The tests are `test_a_small_family_gets_broadcasts_for_lasting_doubts_and_not_for_chance` and
`test_a_child_that_has_missed_its_large_familys_confirmation_tries_again_in_the_same_sweep`.

## What lost in the cells
| option | points saved | why not |
|---|---|---|
| Every child listens for a second confirmation | 0.11 | Silence is the usual answer in a small family, so half of all sensors would pay 22 µC in most rounds |
| A broadcast only at 3.5 questions | 0.03 | That is within the noise |
| Copies count for nothing, and a family is large from nine children on | 0.02 | The copies grow as the broadcasts fall |
| [A parent listens twice for questions, and siblings take turns](patches/two-cells-for-questions.patch) | 0.26, or 0.13 without the turns | Every parent pays 22 µC, and the median sensor paid 12 more |
| The same without turns, only in families that have lately asked | About 0.05 | It needs one more threshold |
| [A parent moves its echo to another frequency when its children keep asking](patches/echo-moves-for-doubts.patch) | −0.24 | Small families' broadcasts fell from 62 a round to 36, but storms, announcements and copies rose by more |

I had guessed that most doubts come from a notch at the echo's frequency. Most are chance: in 40 rounds, 1,150 of the 1,320 children that ever doubted did so at most three times.
Half of the copies follow two siblings' questions that have collided.

## The payload
Under lorries a change takes 6 to 9 bits, and only one leaf in 80 reads the same as before. The parents' frames of changes hold 7,500 bytes a round.
I coded 70,000 recorded frames in other ways.

| code | points saved |
|---|---|
| No first byte, with the width taken from the length | 0.09 |
| Rice codes about the median, where they are shorter | 0.07 |
| Rice codes alone | 0.05 |
| Several changes in a frame of one byte; an empty frame for no change | under 0.01 each |

None pays for a second form of the frame.

## Beacons
A train's length times its hearer's scans in a round must cover the round. So every byte that a train saves is paid for by the rebooted sensor, which is promised a mean of under 10,000 µC.
[Brief trains](patches/brief-trains.patch) serve sensors that have only just gone missing, which scan more often in their first four rounds. Trains for regions and for the long missing stay whole.

| a brief train | points saved | a reboot's mean cost in µC, for 60 reboots among 700 sensors, on three seeds |
|---|---|---|
| 40 slots, as now | | 5,500, 6,100, 6,200 |
| 27 slots | 0.35 and 0.29, to round 1,680 of both days | 9,000, 9,000, 6,500; and 11,100 in the promise's own test |
| 20 slots, with dense scans for one round | | 10,500, 10,100, 10,500 |
| 10 slots | 0.93, in a restart | Over 10,500 by arithmetic: each round of scanning takes 21,000 |

So none was kept. Halving all trains has the same fault. Without that promise 10 slots would be the best choice, since a reboot then adds under 10 µC to a day's mean.

Of a parent's 2.6 trains a round, over half are for a child that is alive. The gateway's order to stop comes in the third round of silence, and an order in the second would save 0.06 points.
The trains for sensors that are dead for good take 0.5 to 0.6 points. A dead sensor cannot be told from one that will get a new battery, and that one waits longer in proportion as they become rarer.
With one train in 16 rounds for each, they would take about 0.2 points less by arithmetic. I built neither.

## What stands in the way
On seed 9201 the first tries take 13.1 points, and the trunk with its calls 3.3. That leaves 3.6 for all confirmations, retries, copies, beacons and routes, which take about 8.
No term of those can give more than a few tenths without a cost in life or coverage. The rise over the day is the planner's, which buys the hubs' life with it.
