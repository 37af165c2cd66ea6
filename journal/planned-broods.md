# Routes inside their parents' updates

Figures are from single runs of 6,000 sensors, with a script outside the project that followed each parcel from hop to hop.
`traffic` is `steel` with lorries, on seed 4501. Its first measured schedule is made in round 25, and also brings most sensors new fallback ways.

## The problem
[Delivering a schedule](planned-delivery.md) cost the worst-off sensors 90 to 150 µC a round, a tenth of their charge. On `traffic` it took 76 rounds.
Of a route's 125 bits, 30 were its seat and 24 named the sensor in the parcel. Its parent's route already held nearly all of the seat.

## The options
| design | arithmetic or evidence | verdict |
|---|---|---|
| Send only the routes that change | Slots are dealt out afresh, so 97% of routes changed even with a bonus for staying | no |
| Keep several schedules in flash, and rotate among them | Four schedules halve the delivery, which saves about 50 µC. But a turn on the trunk is then a quarter of the day, which adds about 150 | not built |
| Rotate only the trunk, by mends | Aggregators must rotate too, and their clusters' slots follow from them | not built |
| Send routes down the confirmations of the serving tree | It needs no idle listening, but loads the worn trunk, and cannot reach a sensor whose parent is dead | not built |
| **A route travels in its new parent's update** | A seat takes 2 bits, and only one sensor in 20 needs a way from the gateway | built |

## What each change gained
Each row adds to those above it. Bytes are those that left the gateway.

| change | bytes | the schedule starts in round | what the trace then showed |
|---|---|---|---|
| None | not measured | 101 | |
| Broods, and a receipt's byte written once for many | 195,000 | 95 | A hub's children share a few cells, so 3,500 hand-overs found no slot. Routes were sent again while still on their way. The standing plan took 26,000 bytes, as each aggregator got its own copy every two rounds |
| Cells spread by address; equal updates written once; no route sent again for 25 rounds | 109,000 by round 65 | stopped | A third of the routes never came. In successive rounds, parcels reached one hub from different neighbours, and jammed each other in its one cell |
| A toll for a second sender; a relay does not listen just before its backlog's cell; broods are awaited for 10 rounds | 88,000 | 73 | Nine routes in ten had their receipts within 9 rounds |
| Parcels for one neighbour are joined; the furthest go first; broods retry in odd rounds | not measured | 63 to 77 in four runs | |

On `steady`, a schedule now costs the gateway's neighbours about 20,500 µC each. That is 57 a round, where it was 117 on another seed.
That includes a smaller backup in each route, and fragments without acknowledgements.

## What failed
- **Broods collide with the gateway's own parcels.** A sensor listens in one slot, and cannot tell a collision from silence. Its parent and a relay may both
  want that slot. Even rounds are now left to the relay, and ways avoid sensors whose broods are under way. A hail during a delivery then took
  2.3 rounds in 12 trials, where it took 2.1 without broods.
- **A faster schedule starts where a slow one never did.** With 15% of the sensors dying, the old delivery never ended, and mends kept the serving schedule sound.
  The new one started with dead parents. A schedule is now held once one sensor in 50 has gone since it was made, and made again when the dying has stopped.
- **A late parcel replaced a newer schedule's route.** That was possible before, and broods made it common.
- **No mends of seats while any schedule is on its way** kept `field`'s first hour calmer. But after 900 deaths it lost 100 to 200 readings a round. It now holds only while few are gone.
- A cell that moves from round to round freed one sensor that was always sending in it. It was dropped, as a quiet sensor's slots are remembered from round to round.

## What is left
- Each sensor still listens once a round, for 22 µC. Listening in every second round would save 11, and delay each mend and hail by half a round. It was not tried.
- Where the survey is wrong, hails and missing parents break the broods up, and `field`'s first schedule goes at about 170 routes a round. Its census also takes 20 rounds to report.
  It starts in round 79, where it started in round 94.
- After many deaths, mends take most of the downlink, and each dead aggregator makes the schedule start again. On `decay` the first starts in about round 170.
- A change of schedule can still cost readings. On `traffic`, one new trunk broke at two hops from its first round, and lost 750 to 1,750 readings in four of its first eight.
  I did not trace why. No hop of a new trunk is tried before it serves, so a link that has failed since the census goes unnoticed.

## A schedule made in a bad round
On `decay`, a schedule was made in a round that had lost one branch. Missing sensors could not be aggregators, so that half of the bridge got none:
one cluster had 1,164 members and 18 levels, and lost 100 to 800 readings in each round. A region that has been missing for under 12 rounds now counts as present.
That run's new schedule then lost 14 to 31 a round.

## Hails held up the first schedule
On `field` with seed 7101, the installed schedule served until round 222, at 64% of raw. Its 200 to 400 missing sensors drew 100 to 200 hails a round. No two parcels may
share a sensor, so those left room for one or two long parcels, and about 60 routes a round.

| hails a round | the first measured schedule starts in round |
|---|---|
| Any number | 222 |
| At most 16 | A third of the routes were still owed in round 87 |
| None | 76 |
| **None while it has over 350 routes to send** | 87 |

With the new detours the last rule gives 68. A draft of them gave 203, which is not traced.
