# The report gave a median as the reading of one moment

**Found by** a model testing the report.

**How it showed.** It said that an alarm rose at 08:31 at 500, where the sensor then read 600.

**Cause.** A rise bears the median of the readings that raised it, and the time of their last.

**Fix.** The sentence says that it is that median.

**Cost.** None.

**Test.** `test_the_value_at_which_an_alarm_was_raised_is_of_that_time_or_is_called_a_median`.
