# Links keep to the frequencies that work

Figures are from single runs of a script outside the project, which uses the ledger's accounts and hands out measured schedules for nothing. A *quick day* has eight such
schedules in 113 rounds, on one arm of a [reference site](../docs/measurements.md#reference-sites). It checks no verdict. One dead hop moves the 20 worst by 50 µC, so
the mean of the trunk's nodes is given too. [The scores](#scores) are from the product.

## The problem
A linear program over the true links gave the worst-off sensor of `traffic` 829 µC a round on all 16 frequencies, and 592 on each link's best four. The sensors that bind lie in
the Wi-Fi, which takes a fifth of all hopping frames. There the planner also saw every link as poor, and so used the same few in every shift.

## Options
| option | outcome |
|---|---|
| A fixed set of four | It fits only Wi-Fi on channels 1, 6 and 11, and had cut a life from 2.9 years to 2.1 where bad frequencies move |
| A list for each link, from the census and sent with the routes | Not built. The census is daily, and interference moves within hours |
| Each node learns its bad band, and it and its neighbours move those slots | Not built. The radio has no energy detector, and a parent sees about one failed retry in 50 rounds. That is too slow for a band that stays for 180 |
| A sender skips the slots that it believes to be bad | Not built. It needs no agreement, but the receiver still listens in them |
| **Stay on a frequency that has just worked** | Chosen. It needs no bytes and no flash, and any disagreement ends with the next retry |

## What each rule gives
Cells are the 20 worst, and a node of the trunk, in µC a round. Each row adds to the one before.

| | `traffic`, with Wi-Fi on the arm | the same, another seed | without Wi-Fi | `restless` | `steel-fades` |
|---|---|---|---|---|---|
| Before | 974, 1,560 | | 787, 1,273 | 1,432, 1,964 | 1,567, 2,512 |
| Long messages stay on their frequency, and the trunk has appointments | 985, 1,431 | 978 | 761 | 1,304, 1,823 | |
| The census counts a bad band for a quarter | 903, 1,377 | 924 | 768 | 1,295, 1,817 | 1,413, 2,330 |

The second row includes [the run without an acknowledgement](trunk-exchanges.md), which is 36 µC of a node's gain. On a calm day 75 to 85% of the trunk's messages are in time for
their appointments, and 3% of those fail there. Of those that come later, on any frequency, 10 to 16% fail at first.

### A bad band counts half
A quarter was the share of the trunk's frames that still hop. But the planner has one cost for each link, and backups and the fallback always hop. A quarter cost a site without Wi-Fi
0.4 points of raw, and left more values stuck. These runs are of a later mesh, with side aggregators and less idle listening. Cells are the 20 worst, and the values stuck in a round.

| a bad band counts | `traffic` | `restless` | `steel-fades` |
|---|---|---|---|
| In full | 840, 0.4 | 1,058, 2.0 | 1,333, 0.5 |
| **Half** | 780, 0.7 | 1,040, 3.1 | 1,159, 1.2 |
| A quarter | 833, 0.4 | 1,226, 3.1 | 1,196, 3.6 |

The differences are near the noise. Two costs for each link would be better than this compromise, and would lengthen the census's reports.
Three losses by chance look like a band once in twelve.

### A cell moves only after two failures
With those rules the second seed's 20 worst paid 924, and 820 once all its bad frequencies were taken away. Little of that gap was the trunk's. In the Wi-Fi 4.9% of first tries
failed, against 3.2% elsewhere, and 7% of children missed their confirmation, against 1.2%.

My guess was the confirmations, which hop. But a cell moved after every failure, and nearly all failures are chance. A quarter of those moves ended in the Wi-Fi, and each moved
the echo of the sensor's own children. A cell now moves after two failures running. These are 51 rounds of one schedule.

| | one failure | two |
|---|---|---|
| First tries that fail in the Wi-Fi | 4.9% | 3.1% |
| Children there that miss their first confirmation | 7.0% | 4.9% |
| A parent there, µC | 490 | 443 |
| A parent elsewhere | 402 | 399 |
| Share of raw | 14.3% | 13.7% |

## Scores
These are rounds 240 to 599 of whole sites on a fresh seed, with every verdict checked. None was wrong, and every round was exact. They compare 72eb63ad with 651eb491, which counts a band for a quarter
and still moves a cell after one failure. So few rounds hold one or two shifts, and understate life.

| before, and after | coverage | of raw | years | the 20 worst, µC |
|---|---|---|---|---|
| `restless` | 0.99963, 0.99947 | 15.1%, 15.5% | 3.6, 3.9 | 1,526, 1,427 |
| `steel-fades` | 0.99969, 0.99948 | 17.9%, 17.9% | 2.9, 2.6 | 2,026, 2,066 |

So under fades the gain of the quick days did not show, and both sites lost more readings. That led me to the table of the band's part.

## What is left
- A parent in the Wi-Fi still pays about 45 µC more than others. Confirmations, questions and the backups hop, since many senders share them and each would need to be told.
- Nine in ten of the loads that begin a way through the backups are copies, whose senders missed the confirmation and then lost their one question.
- A retry to a gateway is wasted on a long message. The gateway would hear it in any slot, but only on that slot's frequency. The standing pass on a wrong survey is no later for it: 500 slots, against 504.
