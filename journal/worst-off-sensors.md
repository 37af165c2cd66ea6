# What the worst-off sensors still pay for

## The problem
A site lasts as long as its worst-off sensor. These are whole days before this work, in µC a round. Ten years is 685.

| site and seed | years | target | the worst | the 5th | the 20th | the 50th | the median | the worst are |
|---|---|---|---|---|---|---|---|---|
| `traffic` 7201 | 5.5 | 6 | 1,249 | 1,182 | 1,090 | 993 | 438 | hubs between the gateway and the Wi-Fi, and in it |
| `traffic` 7202 | 5.4 | 6 | 1,264 | 1,050 | 972 | 897 | 432 | the same |
| `steel` 7201 | 5.6 | 6.5 | 1,219 | 1,122 | 1,035 | 942 | 436 | the same |
| `field` 7201 | 6.2 | 7.5 | 1,107 | 807 | 675 | 637 | 487 | four of the gateway's six neighbours, its *ring* |
| `field` 7202 | 4.8 | 7.5 | 1,440 | 774 | 691 | 651 | 484 | one of the ring; the next pays 944 |
| `steady` 7201 | 11.0 | 12 | 622 | 538 | 497 | 488 | 384 | the ring and the hop behind it |
| `drift` 7201 | 7.4 | 8 | 922 | 847 | 626 | 590 | 396 | the same |

On `traffic` they lie at a cut. Across the Wi-Fi, links of under 1.25 tries give one disjoint way, against 10 to 15 elsewhere. On `field` the rotation was at fault.

Runs below are single, and check no verdict. They use `benchmarks.ledger`, mostly tracing only 450 sensors. Any change reshuffles the schedules, so 50 µC of the 20 worst is noise.
**No change had a whole day, by itself or with the others.** "On paper" is the planner's own reckoning over a day, with a recorded census.

## What is left, by term
Seed 7201 with the changes that were kept, in rounds 240 to 989, and to 599 on `steady`. That is two or three shifts, so these sensors spent more of the time on the trunk than they
do in a day. `steel` has `traffic`'s links and much the same worst hubs, and was not played apart. The run of `field` had two further censuses, which such a site no longer takes.

| µC a round | `traffic`, the worst | `traffic`, the 20 worst | `field`, the worst | `drift`, the ring's worst | `steady`, the ring's worst | roofline |
|---|---|---|---|---|---|---|
| Sleep and sample | 100 | 100 | 100 | 100 | 100 | 100, or 290 with vibration |
| Own cell | 34 | 32 | 22 | 29 | 26 | 48 |
| Standing pass | 457 | 322 | 624 | 567 | 349 | see below |
| Calls | 172 | 153 | 116 | 290 | 106 | see below |
| Children's cells | 217 | 183 | 0 | 0 | 0 | 0 |
| Backups | 132 | 151 | 0 | 1 | 1 | 0 |
| Fallback, usual listening | 120 | 125 | 109 | 2 | 3 | 0 |
| Fallback, loads and further listening | 260 | 78 | 110 | 15 | 26 | 0 |
| Downlink | 83 | 73 | 184 | 94 | 111 | 0 |
| Detours | 26 | 21 | 71 | 95 | 1 | 0 |
| Census, beacons and the rest | 24 | 17 | 18 | 2 | 2 | 0 |
| **All** | 1,625 | 1,255 | 1,355 | 1,196 | 725 | **338** |

The roofline is a leaf that senses vibration, and lasts 20 years. A ring of six that shared today's summaries in full frames would each pay about 80 for them on `steady`, and 240 on `drift`.

**`traffic` gained nothing that a run can show.** In the same rounds its 20 worst had paid 1,275, and its worst 1,626. What would have gained there cost readings.

## What was tried against each term
| term | change | by itself | kept |
|---|---|---|---|
| Standing pass | A seat's trouble is reported once, and only beyond chance | Such notes were 34 of the 392 bytes at the top of `steady`'s trunk, where no link is poor, and 25 of 214 at a hop of `traffic`'s. The ring of `steady` paid 625 for the pass, against 658 | yes |
| | A trunk with 72% of the pass's time ("Let the trunk take 72% of the standing pass") | On paper 80% saved 47 and 37 on two seeds. But the trunk then spans 325 slots, and beyond about 280 the gateway has no time to call a lost branch | no |
| | No branch is grown to a sensor for a poor link that has no better way round | Such a branch ended on that very link, and held the same sensors in every shift. On paper the trunk's mean tries fell from 1.23 to 1.10, and the 20 worst by 5 and 8 | yes |
| | The best of six trunks, by their true loads | 2 to 9 on paper | no |
| | Larger clusters; twice the candidates for a parent; a price of 1 for one sensor in 120 | 9, 0 and 29 on paper. The last has half as many poor seats again, and [lost when played](planned-prices.md) | no |
| | Nobody waits for a dead aggregator once all its children have got round it | A reboot of seven rounds cost each hub above it 25,000 µC of listening. In a small test they now wait only in its first round, and while a mend arrives | yes |
| | A parent learns how late its child usually is | Not built. I took the idle listening for steady lateness, but it is 10 to 50 between such bursts | |
| Calls | The plan is not sent again for a silent aggregator that holds it | It went down the whole trunk in each round of a reboot, at about 600 µC a hop | yes |
| | Listening again after a repeated frame | Not built. Lost acknowledgements cost about 10, and in most cases no repeat is heard | |
| Children | A value costs an aggregator 0.5 µC, as fitted, in place of 1.5 | Not played alone. The largest cluster grew from 300 to 430 | no |
| Backups | Half the cells at an aggregator ("Price an aggregator's values and backup cells as measured") | 33 on paper. It costs readings: see below | no |
| Fallback | A lone load makes its way busy only from 100 bytes, and for one round | At most 30. It costs readings too | no |
| | Ways avoid the worn ten times as much | On paper the greatest share through a worst hub fell from 71% to 40%. But a way loses a tenth more sweeps, and 1,300 more sensors need new ones | no |
| | Hails keep the ring listening in every second round, not in all | The dead are hailed for ever, so it never slept. About 15 on `field`, which lacks someone in most rounds | yes |
| Downlink | Hails and routes for the long dead go together, and tolls tell the ring's wear apart | The two were played together. The ring of `field` 7201 paid 605 between its six, against 859 over a shorter run. On 7202 it stayed near 720, with more of it at the least worn | yes |
| Detours, backups | A schedule that guards against fades or deaths ends 30 rounds after them | On `field` the survey's dead links look like both. For the whole first shift the 20 worst paid 3,753, and two of the ring 900 and 1,200 as escorts. It now ends by round 140 | yes |

With the longer trunk, the cheaper values and half the cells, `traffic`'s 20 worst paid 1,094 against 1,184 on seed 7201, in rounds 240 to 1,109. On 7202, with shorter busy spells too, they paid 1,148 against 1,117.

### Idle listening is the slack for a dead hub
An aggregator gets under half of the loads that its backup cells are planned for, and most busy spells of the fallback bring nothing more. I cut both. Then a hub with
53 sensors below it died, and `traffic` 7202 lost about 13 readings a round until the shift ended. The same death was played for 38 rounds with each:

| readings lost in a round, beside the dead | all cells | half |
|---|---|---|
| Busy as before | 2 | 4 |
| Busy less often | 5 | 4 |

## Why `field`'s ring did not take turns
With the cut of a gateway's link moved from round 1,560 to 260, the same sensor of seed 7202 again paid 1,451, while two of the ring paid 460.

| cause | the rule now |
|---|---|
| The gateway did not learn that a link of its own had died, unless a seat used it. That neighbour was rested, so it was given the trunk | A neighbour that has not heard the gateway for 120 rounds says so |
| A mend's toll for wear ended at six e-folds of the price, and most of the ring was beyond that. So it put the whole mesh on the dearest, for the rest of the shift | The toll goes on rising |
| A link that was blamed for a break was shunned for most of a day, though it was back in minutes. This one was read from the code | The blame on a gateway's link fades while that is heard |
| Three of six links have notches, and a hop's risk counts to the 12th power | Where the ring is worst off, its tries to the gateway wear by their root. On paper a fourth sensor then takes a shift, and the worst gains nothing |

## What to try next
- **Mend later, or undo a mend.** A break is mended after four rounds, though most are reboots and detours lose nothing meanwhile. Most of `field`'s lost branches came while a mend was on its way,
  and its relays serve for the rest of the shift.
- **Shorter turns at the top of the trunk.** One shift there adds about 110 µC to a day's mean on `steady`. Shared evenly, its ring would pay about 540, which is 12.7 years. Days in a row should come nearer to that.
- **Routes by places in a list of neighbours** would be a quarter shorter, which is about 14 µC at the ring.
- **Links that skip their bad frequencies** would widen `traffic`'s cut, and give `field` its whole ring. That needs both ends to agree on them.
