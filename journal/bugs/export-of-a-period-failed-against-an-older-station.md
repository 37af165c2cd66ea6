# An export of a period's values failed against a station of 0.5.0

**Found by** a model testing a rolling upgrade. It was never released.

**Cause.** The client sent the period along, and supposed that an older station would ignore it. A station refuses any parameter that it does not know.

**Fix and cost.** The client first asks for an empty page of that period, and leaves the period out if that is refused. That takes one more request.

**Test.** `test_a_period_s_values_come_from_a_station_that_takes_no_period`.
