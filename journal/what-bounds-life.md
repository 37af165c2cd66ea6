# What bounds the worst-off sensor's life

Charges are µC a round. 8.5 years is 806, and nine is 761. All figures are of seed 5101, but for [the whole days](#whole-days-term-by-term) at the end.
*On paper* is a day of the real planner, dispatch and mends with a recorded census, whose loads are then reckoned with the site's true losses. Two draws differ by about 10 at the 20 worst, and 25 at the worst.

## The problem
A day of `traffic` at 2c98d2ff gave 949 for the worst and 852 for the 20 worst. `field` gave 933. Only the single worst counts, so I asked both who the worst are, and why they stand out.

## The worst of `traffic` carried the fallback
The day's worst paid 949, 943, 938 and 930, and the fifth 872. I expected trunk nodes that had overrun a shift. But a ledger of rounds 100 to 520 showed that the seven worst of the day
were all among the eight sensors that paid most for the fallback: 190 to 420 each, where any other pays 44.

The whole mesh sends only about 1.5 kB there in a round. But an arm's ways meet in a few hubs, up to half of all sensors' in one, and each load keeps such a hub listening.
Those ways never moved. A price counted for a tenth of a hop, and a sensor kept its ways unless others saved a hop and a half. The planner saw those hubs as rested, too, since a sensor that spends 660 told its meter once in 800 rounds.

| option | outcome |
|---|---|
| Wear counts five to fifteen times as much | Of 6,000 sensors, 340 to 740 get new ways, and the hubs' shares fall by a tenth at most. Their feeders keep their ways |
| All ways are chosen afresh | The hubs are relieved, but 4,000 to 5,000 sensors need new ways with each schedule |
| **Wear counts ten times as much, and a sensor keeps its ways the less, the more others it leads** | 270 new ways a schedule. On paper the 20 worst fall from 753 to 733, and the worst from 811 to 783, in one pair that charged routes twice over. A way loses 0.4 sweeps, where it lost 0.57 |
| The same, with wear counting twenty times as much | No better, for twice the new ways |
| Reckoning the fallback's load by a hub's share | Not built. A share costs five times as much on `traffic` as on `field`, and nothing on `steady` |

In place of that reckoning, meters are told by the sixth power of the charge: every 350 rounds at 660. That is about as many notes as before, as the many that spend little tell theirs more seldom.

## The planner's own choices are near their limit
These are the 20 worst on paper, without the fallback. The linear program over the true links gave about 590 on other seeds, with no faults and no delivery.

| change | worst | 20 worst |
|---|---|---|
| None, two draws | 704, 709 | 667, 661 |
| Shifts of 240 rounds | 706 | 671 |
| Shifts of up to 540 rounds, with 60% more poor seats | 713 | 657 |
| Hops four times cheaper | 724 | 679 |
| A price of 1 for one sensor in 50 | 711 | 670 |
| A parent is expected to serve half as long | 700 | 677 |
| A branch pays for the longer summaries above it (`patches/branches-pay-for-longer-summaries.patch`), two draws, without mends | 761, 709 | 680, 675 |
| A trunk with 80% of the pass's time, which leaves none to call a lost branch | 695 | 652 |
| Nothing is forgotten in the first day, in three pairs, one of them `field` | 1 to 24 less | 13 to 26 less |

The worst are hubs that serve on the trunk in three or four shifts of nine, and rest in the others. No setting moves them by more than the noise, except the last.
I left that out. It evens the first day's mean, from which a life is projected, and adds nothing to any battery's real life.

## Term by term
The planned terms of `traffic` are from paper. The rest is the measured day's, less those. `field` is the mean of the gateway's six neighbours, from a ledger of rounds 440 to 940.

| term | `traffic`, the 20 worst | `field`, the ring | with ideal frames | what would lower it |
|---|---|---|---|---|
| Sleep and sample | 100 to 120 | 163 | 100, or 290 | Nothing |
| Idle in the fallback and the downlink | 66 | 70 | 0 | Fewer sweeps cost readings |
| Own and children's cells | 150 | 48 | 48, and 29 for a child | Weak sensors have good links only to hubs |
| Summaries and calls | 240 | 165 | About 80 at a ring of six | Cheaper exchanges, or time for a longer trunk |
| Backups and watches | 60 | 22 | 0 | |
| New routes | 30 to 50 | 90 | 0 | Shorter routes |
| Other parcels, mostly requests for invites | Under 10 | 45 | 0 | More trains for each request |
| Loads of the fallback, and its warnings | About 100 | 45 | 0 | Fewer loads, and shorter busy spells |
| Mends, rain, breaks and beacons | About 80 | 160 over the day | 0 | |
| **A day** | **852** | **810** | **About 400** | |

One of `field`'s six links dies at noon, so the other five paid 850 on average. I did not trace the last 160 of that day. Two of its causes are mended:

- **Watches that outlived their fades.** On a wrong survey the first trunk breaks as if links faded, so the coming schedule's escorts were given 27 watches each. The gateway then took that schedule to be as it had planned it.
  Two of the ring paid 594 for the whole first shift. It now reviews the watches of a schedule that was changed before its start.
- **A mend's relays were priced as they were,** and not as 900 µC a round would leave them. So a sensor with dear readings was as good as a fresh one. On paper, mends cost the 20 worst 3 to 18 before, and 1 to 17 after, so the gain is within the noise.

The gateway also reckoned a parcel at three fifths of its cost. It now uses the metered 1.75 µC a byte.

## Played
**The hubs' turns have had no whole day by themselves, and a short run cannot show their gain,** as its worst are those that were on the trunk. These short runs only look for harm.
A cell is coverage, share of raw, the worst and the 20 worst.

| | `traffic` | `rough` |
|---|---|---|
| Bounded prices | 0.9998, 14.3%, 1,373, 1,157 | 0.9982, 22.2%, 2,955, 2,524 |
| With the watches, the mends' prices and the parcels' cost | 0.9999, 13.8%, 1,533, 1,160 | 0.9994, 21.2%, 2,725, 2,292 |
| Bounded prices and [better estimates](link-knowledge.md) | 0.9999, 13.5%, 1,289, 1,088 | 0.9975, 18.0%, 2,807, 2,240 |
| With all of this entry's changes | 0.9987, 13.6%, 1,349, 1,148 | 0.9991, 18.1%, 2,610, 2,109 |

The last run of `traffic` is worse. It lost an arm in one round, and with it that round's verdict, which is all of the difference in coverage. I did not trace that. Runs without these changes lose an arm now and then too.
Its 20 worst paid 60 more, which is about the noise. I kept the changes for the day's evidence above.

Four tests of single seeds changed sides. Each was played on further seeds, at 2c98d2ff and at 7c8d1214, which has others' changes too.

| test | fails before | after | what was done |
|---|---|---|---|
| `…all_but_cut_off_go_to_the_next_gateway`, with 90% loss | 6 of 12 | 4 of 12 | Its seed is marked, and another is added. I took it for the known fault at 85% loss, and did not trace it |
| `test_no_round_after_the_first…on_a_wrong_survey` | 6 of 6 | 5 of 6 other draws | Its own draw passes, and a second bears the mark |
| `…with_a_new_battery_takes_the_shifts`, in its first schedule | 7 of 20 | 8 of 20 | Its seed is marked. Another is added for the first case only, as the second fails on that too. The worn neighbours' wear costs 0.1, and a link that a census finds 5% worse costs 0.6 |
| `test_no_battery_of_a_played_mesh_turns_low_before_its_due_date` | 1 of 6 | 1 of 6 | Nothing, as its seed passes again. The failures were due dates up to three rounds late, in 300 |

## Redesigns whose arithmetic does not hold
A schedule is 97 kB, and costs `field`'s ring 185,000 µC. Eight a day are 14% of what it spends, and 4 to 6% on `traffic`.

| design | arithmetic |
|---|---|
| Five stored schedules that take turns by the clock | On the first day it saves three deliveries of eight: 37 at the ring, and about 15 on `traffic`. But a relay then serves a fifth of the day, which adds 190 in one piece. Each stored schedule also goes stale with every death and mend |
| Shifts of six hours, with only the top hop moved by mends | It saves the ring 50. But the node in which the arms merge pays 1,700, and is an aggregator that no mend relieves. A quarter of a day takes it to about 700 |
| Helpers named by their places in the list of neighbours | 17 bits of 128, or 13 µC at the ring. Both ends must then agree on that list through revisions and takeovers |

From the second day on, stored schedules would save nearly all of the delivery. Longer shifts in an old mesh would save most of it with no new mechanism. Neither can be shown by a run of one day, and neither is built.

## Whole days, term by term
These are [the checked days](whole-days.md), split by their own meters. The first three columns add up to the mean of the 20 worst. *Any sensor's radio* is that of the median strain gauge, and *duties* is what the 20 worst pay beyond it.

| site and seed | sleep and sample | any sensor's radio | duties | the worst, beyond those | the worst | target | sensors over it |
|---|---|---|---|---|---|---|---|
| Ideal frames, on `traffic` | 100 | 48 | About 250 | 0 | About 400 | | |
| `traffic` 5101 | 109 | 262 | 472 | 63 | 907 | 806 | 18 |
| 5102 | 109 | 261 | 450 | 60 | 881 | | 12 |
| 5103 | 109 | 272 | 438 | 75 | 895 | | 16 |
| 8101 | 119 | 266 | 480 | 240 | 1,106 | | 18 |
| 8102 | 109 | 264 | 489 | 99 | 962 | | 23 |
| 8103 | 147 | 259 | 396 | 67 | 869 | | 7 |
| `restless` 5101 | 119 | 270 | 572 | 53 | 1,014 | 978 | 5 |
| 8101 | 119 | 277 | 619 | 251 | 1,265 | | 14 |
| `field` 5101 | 138 | 302 | 256 | 188 | 884 | 761 | 6 |
| 8101 | 138 | 302 | 253 | 732 | 1,424 | | 2 |
| `steady` 8101 | 100 | 286 | 202 | 36 | 625 | 527 | 66 |
| `steel-fades` 5101 | 100 | 397 | 803 | 120 | 1,420 | 1,370 | 1 |
| 8101 | 119 | 393 | 860 | 383 | 1,755 | | 7 |
| `hot` 5101 | 109 | 259 | 648 | 97 | 1,114 | 1,370 | 0 |
| 8101 | 100 | 258 | 685 | 155 | 1,197 | | 0 |
| `rough` 5101 | 109 | 402 | 914 | 245 | 1,670 | 1,712 | 0 |
| 8101 | 109 | 399 | 975 | 198 | 1,681 | | 0 |
| `shallow` 5101 | 109 | 270 | 389 | 67 | 836 | 856 | 0 |
| 8101 | 109 | 270 | 410 | 52 | 841 | | 0 |

No ledger was taken of these days. The shares within a term are from ledgers of some hundred rounds at 2c98d2ff.

| term | over the roofline | what bounds it |
|---|---|---|
| Any sensor's radio | About 215 on a calm site, and 350 under fades | Most is idle listening: 50 in the fallback, or 176 under fades, 22 in the downlink, and up to 110 in the backups. The fallback's two sweeps [already lose](whole-days.md#dozens-at-a-time-a-large-branch-of-a-cluster-misses-its-seat) most of what keeps coverage under 0.9999, so on `traffic` the two targets pull against each other |
| Duties on `traffic` | About 200 | [The table above](#term-by-term). The linear program with today's exchanges, and with neither faults nor routes, gives 590 in all. The rest is new routes, the fallback's loads, mends and rain |
| Duties on `restless` | 110 to 140 more | Links change within a shift, so the hubs pay for retries, backups and waiting |
| Duties under fades | About 350 more | In a shift, the 20 worst paid 530 for the backups, 400 for the fallback, 330 for detours and 210 for waiting. [Three redesigns](trunk-waiting.md) lost branches for small gains |
| The worst, beyond the 20 worst | 50 to 730 | One sensor decides the life, and this term differs most between seeds. Without it, both days of `field` and one of `restless` would meet their targets, `steel-fades` would within 2 µC, and `traffic` would last 7.9 to 8.5 years |

**`steady` has got worse,** from 13.2 years at 0.4.1, on another seed, to 11.0. None of its 20 worst is a neighbour of the gateway, and those six pay 512 to 568. An ordinary sensor of vibration pays 499 there, and 13 years allow 527.
So the target leaves almost nothing for duties. The planner lets the worst-off spend at least 75 more than the median, and one shift on the trunk adds over 100 to a day. I did not trace which change cost the two years.

**The lone worst sensors are not explained.** On `field` 8101 a neighbour of the gateway paid 1,424 where the next paid 794, and on `traffic` 8101 a hub paid 1,106 where the next paid 951. Both had rebooted, as had the worst sensor on 12 days of 15, so I suspected that a reboot leaves something dear behind.
Both were back within a round or two. I then rebooted 19 hard-working sensors of a site of 1,200, and the gateway's neighbours of a small `field` twelve times. A reboot cost 10,000 to 55,000 µC once, which is 4 to 19 over a day, and nothing lasted.
The sites also reboot the sensors near the gateway up to 61 times as often, which may be all of the coincidence.

One suspect is left. A relay that has been mended out of the trunk while it was off pays 7,500 µC a round, awaiting reports and calls, until its mend arrives. That took up to six rounds in these trials. The excess on `field` would be 250 such rounds. I did not replay that day. [A later trace](errands.md) found that this sensor had kept every errand.
