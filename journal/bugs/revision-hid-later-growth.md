# New zeros hid a crack's growth

**Found by** a model testing the alarms.

**How it showed.** After new zeros for other hangers, a crack grew threefold and was not raised again. Growth in the
round of a sensor's own new zero was lost too.

**Cause.** The first round under a revision lacks the revised sensors, and the distance that this lengthened was added
to the size for good. A sensor's whole move across its own new zero was put down to that zero.

**Fix and cost.** Only a proved listing sets a size, and a new zero accounts only for its own amount. It costs nothing.

**Test.** `test_a_distance_that_absent_sensors_lengthen_hides_no_later_growth` and
`test_growth_in_the_round_of_the_sensors_own_new_zero_is_not_lost` in `tests/alarms/test_proof.py`.

**Attempts that failed.** None.
