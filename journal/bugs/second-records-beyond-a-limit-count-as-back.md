# Open: after a logger's clock goes back, a sensor beyond its limit is shown as back

**Found by.** A model testing the alarms.

**How it showed.** The loggers' clocks went back by 30 rounds, and a hanger then passed `high_high`. It paged, but `beyond_now` was empty,
and the report said “They are all back”.

**Cause.** A sensor's present state is that of its reading with the latest time. The records from before the step bear later times than
those after it.

**Fix.** Open. A late verdict names the sensors whose readings are second records. The limits' rule and the report would have to rank
those by their place in the log, and the served verdicts would have to name them too.

**Cost.** None.

**Test.** `test_a_sensor_that_is_beyond_a_limit_since_its_clock_went_back_is_not_called_back`, as a known issue.

**Attempts that failed.** None was made.
