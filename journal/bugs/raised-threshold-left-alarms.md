# A threshold that was put right left healthy gauges in alarm

**Found by** a model testing the alarms.

**How it showed.** A threshold went from 20 to 2 and back. 52 healthy gauges stayed in alarm, and 46 were raised again
with a distance that no round had measured.

**Cause.** Homes kept the old threshold's slack, and an unknown distance was given as the threshold.

**Fix and cost.** A raised threshold ends the alarms that it would not have raised. An unknown distance is null, which
programs that read `reading.distance` must allow for.

**Test.** `test_a_threshold_that_is_put_right_ends_the_alarms_that_it_would_not_have_raised` in
`tests/alarms/test_proof.py`.

**Attempts that failed.** None.
