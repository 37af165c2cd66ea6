# Doors: a way back without the gateway

## The problem

[A rescue](mesh-search.md) needs every step to work: the gateway picks a helper from the survey, the errand reaches it,
and the sensor hears its offer. On `field` a fifth of the survey is wrong. A sensor that no offer reached could only
wait for the next errand, or for a train of beacons, which costs its sender 2,300 µC.

## The choice

Late in each round a forwarder with a way listens in one slot, its *door*. Its neighbours can work out which. One without
a way knocks at up to 12 doors, gets an offer and joins. That serves from the next round.

[An earlier entry](mesh-rescue.md) rejected searching on one's own, as most silence is one lost frame. So a sensor that
only lacks a confirmation knocks in its third such round running. One that forwards 8 values or more knocks in its
second. One whose parent says that it is cut off leaves it to those above for two rounds.

A door costs an idle listen, 22 µC a round. Sensors that are dear to sample keep none, and nor do the gateway's resting
neighbours.

Doors on a static gradient towards the gateway were considered, and rejected by argument without being built in full.
A door's offer carries its keeper's present slot. At first a sensor with children takes only a parent that reports
later than itself, which rules out a loop. If it is adrift, it drops that condition in its fourth round without a way.

## What it bought

With the firmware of 99dbfda: `field` with 6,000 sensors, 120 rounds in one process, seeds 1 and 2 of both the site and the run. "Without" has
`Sensor._at_doors` do nothing. Lacking readings include those of sensors that had no power. Share and charge leave out the first 40 rounds.

| | with doors | without |
|---|---|---|
| times that a sensor went knocking | 637, 514 | |
| of those, it joined | 318, 284 | |
| readings lacking, of 720,000 | 473, 288 | 488, 307 |
| share of raw | 16.7%, 16.0% | 17.3%, 15.8% |
| the median sensor's radio, µC a round | 341, 437 | 383, 427 |

So doors are used, but the gain in these runs is small: 15 and 19 readings. Bytes and charge moved either way, and two
seeds cannot tell that from chance. Long runs were not compared with and without doors.

`test_7_a_sensor_that_no_offer_reaches_knocks_at_its_neighbours_doors` has the case that they are for. With no offers
and no trains, the sensor comes back only if its neighbours keep doors.

## What is left

- A door does nothing for the round in which the way was lost.
- Aggregators neither knock nor keep a door, so a cut spine still needs a search.
- A round so short that doors would meet its last window has none.
