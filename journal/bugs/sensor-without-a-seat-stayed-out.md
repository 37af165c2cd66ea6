# A sensor that was planned for as dead stayed out until the next shift

**Found by** a model that ran the fault simulation on fresh seeds after [the redesign](../lasting-losses.md). Another model traced it.

**How it showed.** On seed 3022 with three revisions, sensor 95 was missing in all but three of the rounds from 167 to 215. The last fault was before round 66.

**Cause.** `Shifts._plan` gave no seat to a sensor that had been missing for 12 rounds, unless it lay in a missing region or on its rim.
It assumed that any other can come back by its fallback. But the links of sensor 95 were estimated at 6, 81 and 226 tries, so without a seat it was heard only now and then.
One such sensor is too few to ask for another schedule.

**Fix.** Of the sensors that would lose their seats, the 32 that were heard last keep them. One that is heard now and then thus goes before those that died long ago.
It can still lose its seat for a shift, if 32 others have gone missing after it, each for 12 rounds.

**Cost.** Up to 32 empty seats, which the reports name and their parents await.

**Tests.** `test_of_the_sensors_that_have_long_been_missing_those_last_heard_keep_their_seats`, and seed 3022 of `test_every_sensor_is_steadily_back_after_revisions_or_lasting_faults`.

**What failed.**

- **A seat for every sensor** is simpler, and passed the seed. But on two seeds of `decay`, where 900 sensors die, it cut the life from 3.38 and 3.50 years to 3.08 and 3.03, and raised the share of raw by a point. That is too near the three years.
- **Seats only for sensors with poor links** brought sensor 95 back, but three others were then often out.
