# Sparing the worst-off sensor its errands

Charges are µC a round. 8.5 years is 806, and nine is 761. An *errand* is a duty that can go elsewhere: a parcel, a detour, a way of the fallback, a mend or an invite.

**Errands now go round the very worst-off sensor. That took a fifth off the worst of `field`. On `traffic` it shows no sure gain, and neither site has reached its target.**

## The problem
The planner rotates the trunk, but the worst-off sensor paid half of its charge or more off it. Errands weighed wear by the logarithm of its price, at a hop or two for each 35 µC.
Among sensors that are all worn, that is less than the difference between their links. So errands stayed with whoever had the best links.

Sensor 3051 of `field` 8101 was [the unexplained worst](what-bounds-life.md#whole-days-term-by-term). It is one of the gateway's six neighbours, and senses vibration, so it pays 400 with no duty.
Its link to the gateway takes 1.6 tries, and the others' 1.8 to 2.9. A parcel counts tries to the third power, and a detour to the fourth, so it had nearly every parcel and a detour in every shift.
The rehearsal made that worse. It foresees only trunks, so it expected the other five to grow dearer than 3051.

## Where the charge goes
These are 6,000 sensors, metered by `benchmarks.ledger` from round 240. Each run of 4a966edf was forked in round 960, and the fork was given the new rule and nothing else. No verdict was checked.
**None is a whole day, and the rule served for only a part of each.** A cell is before and after. Only about 400 to 500 sensors were traced by purpose, so the columns for the median and for 90% are the 15 nearest of those.

| `traffic` 8101, to round 2,520 | the limit | median | 90% | 20 worst, of which 18 and 16 traced | worst |
|---|---|---|---|---|---|
| Sleep and sample | 100 | 113; 100 | 176; 189 | 100; 100 | 100; 100 |
| Own cell | 48 | 65; 64 | 64; 65 | 47; 55 | 48; 68 |
| Summaries, calls and children's cells | About 250 | 35; 32 | 136; 120 | 410; 348 | 437; 210 |
| Backups | 0 | 101; 105 | 94; 99 | 77; 84 | 108; 64 |
| Fallback | 0 | 50; 54 | 54; 54 | 106; 125 | 128; 192 |
| Downlink | 0 | 23; 24 | 34; 42 | 90; 104 | 192; 126 |
| Detours | 0 | 10; 17 | 19; 18 | 38; 78 | 81; 258 |
| Beacons and the rest | 0 | 5; 8 | 8; 20 | 20; 41 | 34; 53 |
| **All** | **About 400** | 400; 404 | 585; 607 | 888; 935 | **1,128; 1,070** |

| `field` 8101, to round 2,640 | the limit | median | 90% | 20 worst, of which 6 and 8 traced | worst |
|---|---|---|---|---|---|
| Sleep and sample | 290 | 113; 113 | 239; 239 | 163; 171 | 290; 290 |
| Own cell | 48 | 67; 66 | 66; 66 | 51; 53 | 71; 70 |
| Summaries, calls and children's cells | 0 | 50; 48 | 36; 34 | 319; 278 | 6; 3 |
| Backups | 0 | 102; 103 | 96; 97 | 23; 17 | 0; 0 |
| Fallback | 0 | 48; 51 | 49; 47 | 82; 81 | 137; 135 |
| Downlink | 0 | 28; 26 | 25; 31 | 126; 125 | 518; 283 |
| Detours | 0 | 13; 11 | 5; 3 | 24; 18 | 95; 92 |
| Beacons and the rest | 0 | 5; 5 | 5; 4 | 5; 6 | 4; 3 |
| **All** | **338** | 426; 424 | 520; 521 | 793; 749 | **1,119; 877** |

The limits are [those of ideal frames](what-bounds-life.md#term-by-term), and that of `field` is a leaf that senses vibration.

**Why the worst were worst.** On `traffic` they are the few hubs that lead across the Wi-Fi, so the errands of half of the bridge must pass one of them. In the rain they also become escorts with many watches.
On `field` they are the gateway's neighbours. They paid 564 to 1,119, and now pay 566 to 877. One loses its link at noon, and the five dearest average 784, so even sharing would miss 761.

## The rule
An errand goes up to 25 hops further to spare the very worst-off sensor, and e times less far for each 50 µC that a sensor spends less. That goes by the meters, and not by the rehearsal.
The fallback takes three tenths of it, and in full only for senders that lead 120 sensors. It holds only in a calm mesh: on measured links that do not fade, with under one sensor in 50 strained or just lost.

| site and seed | to round | worst | 20 worst | errands of the 5 most worn | of raw | readings lacking |
|---|---|---|---|---|---|---|
| `field` 8101 | 2,640 | 1,119; 877 | 710; 707 | 330; 332 | 10.85%; 10.87% | 65,294; 66,604 |
| `traffic` 8101, before the rain | 2,040 | 1,035; 940 | 890; 846 | 392; 215 | 11.8%; 12.0% | 39,959; 39,960 |
| The same, with the rain | 2,520 | 1,128; 1,070 | 885; 926 | 375; 335 | 12.1%; 12.7% | 65,238; 66,508 |
| `traffic` 8102, before the rain | 2,040 | 1,020; 995 | 867; 885 | 410; 267 | 13.4%; 13.6% | 34,030; 34,108 |

The last three columns count from the fork. Errands include 66 of idle listening, and nearly all lacking readings are those of the dead.

**The rain undid the gain on `traffic` 8101.** It met another trunk in the fork, which lost a branch once, and took two more schedules and twice the escorts' watches. The rule does not choose trunks, and is off while a mesh is strained.
But the escorts of that shift had been chosen by it, on poorer links. One run cannot tell that from luck.

It costs 0.2 to 0.3 points of raw on a calm `traffic`. On paper a schedule takes 18 to 22 rounds to send there, in place of 14 to 18, and about 50 on `field`, in place of 37. It brings 1,000 sensors new ways in the fallback, in place of 350,
and such a way has 0.4 more retries.

## Two smaller changes
| change | by itself |
|---|---|
| All near the worst-off are thrifty in the backups, and not only a twentieth | On 1,500 sensors of `steady`, to round 1,680: the worst 686 and 656, the 20 worst 645 and 620, and 90% 512 and 484. No reading was lost |
| A sensor that stays missing alone is sent its route ever more seldom, down to once in 1,024 rounds | With 75 of 500 dead, from round 600 to 1,080 on two seeds, the gateway's neighbours paid 62 and 46 for the downlink, in place of 97 and 74. The same readings came. With 35 of 6,000 dead, the gain is within the noise |

## What was tried
*On paper* is a day of the real planner and dispatch, with a recorded census of `traffic` 8101, and the fallback's load by each hub's share. I take about 15 at the 20 worst for noise.

| option | outcome |
|---|---|
| No rule; the rule | On paper 808 and 724 for the worst and the 20 worst; 767 and 722 |
| Nearness to the worst by the rehearsed price | Played for 35 rounds, 3051 still had nearly every parcel, as the others were foreseen to be dearer |
| E times less for each 100 µC | It spares the three worst less in two drafts, and doubles the new ways in the fallback |
| The fallback spares for every sender | 1,355 new ways a schedule, and no gain |
| A price of 1 for one sensor in 50 | On paper 796 and 736, with 30 poor seats for 19 |
| A parent's first child is charged for its cell of the backups | On paper 808 and 743, with 31 poor seats |
| All begin the first day at one level of wear | On paper 735 and 706. Left out, as it evens the first day and adds nothing to a battery |

**The first day overstates the worst.** A hub begins it 190 below a sensor of vibration, and is cheap until it has spent that lead. By the planner's own loads, three days on paper gave 746 and 670 for the first,
696 and 640 for the second, and 653 and 615 for the second and third together. So a life that is projected from the first day is likely a tenth too short. No second day was played.

## What stands in the way
- The hubs at a cut can only pass errands to each other. Some small parcel leaves the gateway in nearly every round, to ask for invites or to stop them, and costs each of its relays about 150.
- An escort that serves stays awake for the round's calls. On `traffic` 8102 the worst paid 1,600 to 1,800 for detours through 80 rounds, and no rule moves an escort within a shift.
- Nothing is spared where links fade, where escorts are dearest. I did not try the rule there.
- Longer shifts in an old mesh would save the gateway's neighbours much of their downlink. No run of a day can show that, and it is not built.

`tests/mesh/firmware/test_errands.py` has the rule's tests.
