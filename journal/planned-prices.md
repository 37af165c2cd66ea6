# What the planner charges for

## The problem
Only the worst-off sensor's life counts, so a schedule should spend the charge of those who have some to spare. The price of a sensor's charge
rises e-fold with each 35 µC of its mean over about a day. A forest is improved one move at a time at those prices, and the next shift
gives the heavy roles to others.

On paper, the worst-off sensor of `steady` fell from 943 to 550 µC a round through three changes: expecting the gateway's neighbours to be dear
before any schedule shows it, seats of several cells, and a cost for each family that its children share.

## A floor under the price
With wear alone, most sensors' charge is all but free. The planner then takes long chains of poor links to spare one hub.
`_AIR_PRICE` is a floor, which stands for bytes and risk. "On paper" is the planner's own reckoning over eight shifts, which knows nothing of
copies or of the fallback. "Of raw" is from 12 played rounds of the first shift. Both use a recorded census.

| floor | `steel`: worst µC on paper | of raw | `field`: worst µC on paper | of raw |
|---|---|---|---|---|
| 0.08 | 893 | 15.1% | 641 | 14.2% |
| 0.3 | 971 | 13.5% | 675 | 13.6% |
| 1.0 | 1,139 | 12.9% | 630 | 13.2% |

I had tuned on paper, and chosen 0.08. Played, that schedule sent 200 to 900 values a round by name on `steel`, where the installed one, which ignores
wear, sent 10 to 50. They overran the fallback, which lost up to 200 readings in a round.
The floor is now 0.6. Two of the short runs with a higher floor had an incomplete round, which I did not trace.

## Where the charge goes
From 60 rounds of one shift on `steel`, in µC a round:

| sensor | total | sleep and sample | cells | backups | standing pass | fallback | calls |
|---|---|---|---|---|---|---|---|
| A hub beside the gateway, not on the trunk | 2,898 | 100 | 662 | 949 | 0 | 965 | 0 |
| A hub on the trunk, further out | 2,395 | 100 | 357 | 358 | 707 | 600 | 218 |
| The top of the trunk | 2,344 | 100 | 0 | 0 | 1,031 | 927 | 241 |
| The median | 442 | 100 | 76 | 67 | 0 | 176 | 0 |

The planner reckons with cells, backups and the trunk, but not with the fallback. So sensors that spend much
[report it](bugs/uneven-links-broke-the-default-mesh.md). The length of a shift, 360 rounds, has not been tuned on a whole day.

## Pricing what is really spent
The planner reckoned 462 µC for `field`'s worst-off sensors, which spent 1,021. Reports above 800 µC were added to the reckoning as a correction. That counted
delivery twice, took windows that spanned two shifts for one, and lost whatever a lost note held.

Now a sensor keeps the planner's own mean in flash, and its report replaces the reckoning. It reports as the fourth power of what it spends: every
120 rounds at 900 µC, and every 1,920 at 450. The charge of a whole battery counts too, spread over five years, so a new one among old ones takes the work.

## What the planner can gain
"On paper" is eight shifts with costs fitted to real runs, and a planner that knows its wear exactly. Figures are the µC of the 20 worst, on one seed,
and about 30 is noise. The fit was 55 µC for a child, 29 for each child at its parent, and on the trunk 130 at each end of a hop with about 1 for a byte.

| planner | `steady` | `field` | `traffic` | `hot` | hops of `traffic`'s trunk |
|---|---|---|---|---|---|
| The former: one duty for every place, and hops four times dearer until the trunk is low | 543 | 637 | 885 | 1,288 | 22.6 |
| Duty by place, the cheapest way at each depth, hop price 1 | 572 | 653 | 862 | 1,247 | 19.9 |
| **The same, with a price for forks, and hop price 0.2** | 548 | 634 | 879 | not run | 21.1 |

So the former planner was near what these moves can give. The new one was kept as it bounds the trunk's depth, and takes fewer links of over 1.5 tries: about 0.5 a shift, against 0.8.
On `hot` the second row's trunk is two hops lower, and its worst sensor spends 1,337 in place of 1,440. The third row also priced a parent's backup cells, which changed nothing and was dropped.

| tried on paper | outcome |
|---|---|
| A longer trunk on `traffic` | The only large lever: 1,055 µC at 19 hops, 945 at 23 and 790 at 35, with the former backups. The standing pass has no time for it |
| 16 shifts a day | `traffic` 910 against 881, `hot` 1,219 against 1,247, before twice the delivery |
| 6 or 12 shifts on `steady` | The worst sensor spends 696 and 576, against 673. Twelve cost about 25 more to deliver, and the lower hop price gained as much |
| Larger clusters, a longer or shorter memory, a steeper or gentler price | Noise, or worse |

## Steeper prices lose when played
These are quick days of `traffic`. The price is 1 for the sensor of which one in so many is worse off.

| setting | on paper | played: 20 worst, years, of raw |
|---|---|---|
| Former backups, former planner | | 1,112, 5.6, 13.6% |
| Former backups, one in 60 | about 840 | 1,480, 4.0, 16.3% |
| New backups, one in 120, and a trunk with 70% of the pass's time | about 845 | 1,342, 4.4, 15.0% |
| New backups, one in 300, 62% | about 880 | 994, 6.3, 13.6% |

I expected the paper's 8%. But sparing the hubs takes poorer links and a longer trunk. Both losing runs had escorts and a busy fallback for part of the day,
and the hubs pay for those. The former planner gave 6.1 and 6.7 years on other drafts of the new backups, so no gain in life is shown for `traffic`.
On `field` the setting of one in 60 gave 7.4 years against 4.8. That run also had other changes to the trunk, and no escorts.

## A floor under the worst off
In a mesh where all spend alike, every price was 1, and a family of twelve looked ruinous. Of 1,000 sensors that each hear 400 others, 640 became parents, and the
first rounds of that schedule lost up to 320 readings. Its cells had 132 slots, as the timetable went by hops alone.

| change | lost in the first round | kB a round |
|---|---|---|
| None | 287 | 360 |
| Cells get 1.5 slots for each neighbour | 0 | 195 |
| **And the worst off are taken to spend at least 75 µC more than the median** | 0 | 90 |
| The same with 150 | 0 | 50 |

With 150, a small mesh with hubs loaded them more in its first hour, and its projected life was 7% shorter over four seeds.

## Prices that look ahead
Real days gave `traffic` three years. The ledger now books each idle listen to its duty, and has no quick day any more. In rounds 120 to 899 of seed 7101, the 20 worst paid 2,064 µC:
579 for detours, 346 for backups and 239 for the fallback. They got no rest: those that had been worst off spent 1,555 and 1,584 in the following shifts.

On paper the worst were hubs that carry the trunk in four or five shifts of eight. In their first turns they were still cheap, and got 8 to 14 children as well.
So the planner now rehearses the next trunks, and prices a sensor at the highest that it will reach. That adds about a second to each schedule.

These are the 20 worst's µC on paper, over eight shifts with a recorded census. Each row is one change to the first, or to the bold one if it begins with "and". About 40 is noise.

| planner | `traffic` 7101 | `traffic` 7102 | `steady` |
|---|---|---|---|
| As it was | 1,157 | 1,090 | 581 |
| **Five trunks are rehearsed** | 1,004 | 987 | 561 |
| Three, or eight | 1,046, 1,026 | | |
| The price after the last of five, in place of the highest | 1,226 | | |
| The price is 1 for one sensor in 40 | 1,122, with five times the poor seats | | |
| The trunk may take 80% or 110% of the pass's time | 1,024, 976 | | |
| A trunk hop's risk counts to the 4th power, in place of the 12th | 1,070 | | |
| and a helper's wear counts eightfold | 1,028 | | |

A higher price never freed a hub from being a helper, as one of its 200 neighbours always chose it. The dearest sensor in 40 now helps only those that have no other helper.
A like rule by price gained 10 to 45 on paper. Parcels and the fallback's ways also go by the rehearsed price, which was not measured alone.

Played by itself with the former detours, the rehearsal showed little: 1,958 µC in rounds 120 to 719, as escorts then set the worst. With [the proxies](planned-proxies.md) and a draft of
the detours that wake on need, rounds 120 to 1,199 gave 1,273, and the worst off rested at 532 and 563. Of that, 553 is summaries and calls, 178 the fallback, 115 children, 107 backups, 77 the downlink and 71 detours.
The largest lever left is a deeper trunk, for which the standing pass has no time.
