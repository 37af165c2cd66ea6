# After a logger's clock went back, a sensor beyond its limit was shown as back

**Found by.** A model testing the alarms.

**How it showed.** The loggers' clocks went back by 30 rounds, and a hanger then passed `high_high`. It paged, but `beyond_now` was empty,
and the report said “They are all back”.

**Cause.** A sensor's present state is that of its reading with the latest time. The records from before the step bear later times than
those after it.

**Fix.** A sensor is beyond a limit if its reading with the latest time is, or the last second record that has come since. An outlier's `latest` value follows
the second records that list it. A report that reaches the present takes `beyond_now` from the alarm.

**Cost.** A sensor that was beyond its limit before the step, and is mended after it, is shown as beyond until the clock has caught up.

**Attempts that failed.** None. Letting every second record have the last word was weighed. A corrected old file looks the same, and would show a failed sensor as back.

**Test.** `test_a_sensor_that_is_beyond_a_limit_since_its_clock_went_back_is_not_called_back` and `test_a_sensor_is_beyond_its_limit_if_its_last_second_record_is`.
