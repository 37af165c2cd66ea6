# What a failed seat costs: backups and the fallback

Figures are from `python -m benchmarks.ledger`, on 6,000 sensors and one seed, 4501. Most are of its quick day, in which schedules arrive for
nothing. It checks no verdict. Runs are single, and half a year is noise. Other parts of the firmware changed between the runs.

## The problem
About half of the worst-off sensors' charge went to ways that are used when a seat fails. In µC a round, for the 20 worst:

| | `steel` with lorries | `field` | `fades` | `steel` with fades |
|---|---|---|---|---|
| backups, idle and used | 162 + 40 | 46 + 5 | 35 + 31 | 227 + 194 |
| fallback, idle and used | 225 + 64 | 367 + 61 | 628 + 714 | 681 + 563 |
| all | 1,112 | 1,167 | 2,081 | 2,792 |

The ledger books an escort's listening to the phase in which it falls, so the fallback's idle charge includes some.

[Two backup forests](planned-backups.md) gave each hop one try, so they left a dozen loads a round to the fallback, and 40 under fades. Those all meet
near the gateway, where a second message made a sensor listen 40 times a round.

The roofline is one listen, 22 µC. A sensor cannot know that a neighbour needs it without listening, and a collision sounds like silence.

## Options
| option | outcome |
|---|---|
| Wait, and retry in the same cells, opened by the parent's own knowledge | Not built. It costs nothing when idle, but outlasts a fade only if the standing pass starts 3 s later on every site, and it does nothing for a dead link |
| Step aside before the helper has sent, and ride in its frame | Not built. In a cluster on `field`, only about a third of the sensors would have such a helper |
| Open the fallback's later sweeps by a wave from the gateway | Not built. One listen for the wave reaches under half of the ninth hop. Two cost as much as the sweeps that they save |
| **Step aside to a helper, and follow its tree, in shared cells and several sweeps** | Chosen. It needs no forests of its own, and a failure costs one sweep |

## Each change
| change | by itself |
|---|---|
| Three sweeps over the usual tree, two helpers, and a parent drops a copy | Loads left to the fallback: `field` 0.2 a round, `steel` 2.3, `fades` 21 |
| Five overlapping sweeps, a repeat may come a slot late, and circles are broken | `steel` 1.6, `fades` 8 |
| Retries in a family draw their frequencies | Seats on `steel` whose parents heard none of six tries fell from 5.1 a round to 0.4 |
| One value no longer makes the fallback busy, and rough sites have four sweeps | With the first row, `steel` went from 5.6 to 6.7 years, and `field` from 4.8 to 5.8. Four proved too few: see below |
| Cells are shared up to 0.8 expected loads, in place of 0.4 | The 20 worst on `steel` fell from 1,140 to 1,057 µC in 90 rounds, and collisions doubled. `field` then lost values, so it is 0.55 |
| No retry where retries seldom help ("Share more of the backups' cells, and give up retries that do not help") | Cells saved 0.6 points of raw on `fades`, and backups spent 0.4 more. Reverted |
| A parent hails a silent child a round later under fades | Beacons fell from 1.7% of raw to 0.06% |
| A star has time for its cells | Twelve sensors in rounds of 1 s lost 1 to 17 readings in 100 rounds, and now none, on ten seeds |

## How many sweeps the fallback needs
Values need three. A report that has left the trunk needs more, and carries a thousand readings. A throwaway model sent one such report at a
time over `steel`'s true links, by the firmware's own choice of ways. The cells give the part that was lost.

| rule | sweeps | its trunk link is cut | its parent is dead | a sensor on its way is dead |
|---|---|---|---|---|
| As it was, with the ways below | 4 | 12% | 16% | 18% |
| | 6 | 2% | 7% | 9% |
| | 8 | 2% | 5% | 5% |
| Slots are drawn only after three failures, and a way counts the sweeps that it loses | 4 | 3% | 5% | 9% |
| | 5 | 1% | 3% | 4% |

Drawing a slot after every failure had wasted most tries. Five sweeps were played, with cells shared up to 0.8, and `field` lost 0.8 values a round and once a branch, all within
three hops of the gateway. So rough sites have six. Two slots in each of two sweeps were best for values, but lost 20 to 35% of the reports.

A rebooted hub cost 1,285 readings for nine rounds, as all four ways of its neighbours led to it. Each sensor now has one way that avoids its best.
In the model that took `field`'s loss at a cut from 3.4% to 0.1%, and did little on `steel`.

## Wrong guesses
- **That shared cells part by themselves.** Two senders with the same ways collided in every sweep, and again in the fallback. Each such place now draws something.
- **That drawing is free.** With three draws at once, a lone sender wasted six tries in a row.
- **That a small mesh behaves like a large one.** With one cell for each parent, meshes of 150 to 400 lost readings where the forests had lost none. They now
  spend their slack on up to four cells. With eight, a hub among 150 sensors paid 560 µC.
- **That a silent child can ask its parent under fades.** Three in four still meet the fade. It is kept, as elsewhere it ends most copies after one hop.
- **That a way is sooner known for dead in two rounds than in four.** With 15% of 1,000 sensors dying, four seeds lost 3, 936, 17 and 17 readings,
  against 29, 481, 13 and 12. That shows nothing. Two was kept as the test of that case passes with it, and it then cost another test a round.

## Scores
Quick days of the whole firmware before and after, so the planner's and the trunk's changes count too. Cells are years, the 20 worst's µC, coverage and share of raw.

| site | before | after |
|---|---|---|
| `steel` with lorries | 5.6, 1,112, 0.9986, 13.6% | 6.1, 1,030, 0.99997, 14.2% |
| `field` | 4.8, 1,167, 0.99999, 12.7% | 8.4, 703, 0.99994, 12.9% |
| `fades` | 2.6, 2,081, 0.9991, 22.2% | 2.8, 1,825, 0.99986, 22.0% |
| `steel` with fades | 2.2, 2,792, 0.9994, 22.4% | 2.4, 2,600, 0.99983, 21.2% |

Shortly before, `steel` had read 4.4 and `field` 5.8, with idle escorts on for most of the day. Whether they come on decides more than any row above.

## What is left
- The fallback's 132 µC and the backups' 66 are still nine times the roofline. The first is there only for stray reports. A small frame that runs ahead
  of one, and opens the later sweeps on its way, would let rough sites have three.
- Under fades, half of the backups' 6.4 points of raw are copies. About one report a round strays although it has arrived, which takes 2 points more,
  and keeps the gateway's neighbours busy.
