# A limit alarm counted sensors that were long back

**Found by** a model testing the alarms.

**How it showed.** Twelve gauges passed `high` for four minutes, and nobody reset the alarm. Three hours later one other gauge passed it. The dashboard said "Raised again: 13 sensors above high".
The report named only that gauge, beside a first rise from three hours before it had passed the limit.

**Cause.** An alarm's counts are of its whole life, and the dashboard put them beside its last rise. The report's row took its names from the end, and its date from the beginning.

**Fix.** The dashboard names the sensor that raised the alarm again, and says that the counts are "in all so far". The report names the sensors of the first rise under its date, if they are not all of the alarm's.

**Cost.** None. No stored or served field has changed.

**Tests.** `test_a_limit_alarm_is_shown_by_the_sensors_that_are_beyond_now`, and `test_a_limit_alarms_first_rise_names_its_own_sensors_if_another_is_beyond_now`
