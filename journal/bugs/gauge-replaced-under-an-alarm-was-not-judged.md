# A gauge that was replaced under its drift alarm was never judged

**Found by** a model testing the figures.

**How it showed.** One of four gauges that shared an alarm was replaced. It later fell by six times `drift`, and nobody was paged.

**Cause.** The alarm held the sensor to the line of the week in which it rose. The new gauge's past began after that week, so it had no line.

**Fix and cost.** Such a gauge goes by the weekly lines of its own past. While the alarm stands, it pages at twice the distance that last paged, as the old gauge would have.

**Test.** `test_a_gauge_that_is_replaced_under_an_active_alarm_is_judged_by_its_own_past`.
