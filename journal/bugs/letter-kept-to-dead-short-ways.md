# A letter kept trying a sensor's dead links

**Found by.** The soak, on the fresh seed 960027.

**How it showed.** A sensor had lost six links towards its gateway, and reported by a long way round. Sixty rounds after new zeros it still lacked its letter, so its readings were left out.

**Cause.** Once a sensor has failed to take parcels, its links that carry no readings get a toll of 20 hops. The way round cost about 40 more than the dead ones,
as its hops went against the downlink's order. So the letter tried each dead link in turn, and again as their own tolls faded.

**Fix.** Once a sensor has been heard in over 24 rounds without its letter, that toll grows with all the reports about it. Hardly any parcel takes so long. The seed's letters now take 44 rounds.

**Cost.** Runs without such a sensor are as they were.

**Tests.** `test_an_overdue_letter_goes_a_long_way_round_before_it_has_tried_every_short_one` and `test_a_letter_reaches_a_sensor_whose_short_ways_are_all_cut`.

**Attempts that were not kept.** Both mended the seed.

- *For all sensors.* On `traffic` the reports pass 20 hops within 25 rounds. So this would change the ways of ordinary parcels, and what that costs over a day was not measured.
- *For every sensor that needs a letter, at once.* The soak's test of seed 3101 then failed. Its letters came in the same round, but one sensor on poor links missed other rounds,
  so the run went on. From round 86 to 102 it lacked most of its chain. That loss was not traced. Without the rule, the same seed loses five sensors in some of those rounds.
