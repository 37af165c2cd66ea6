# The report denied an alarm that a period's late readings had raised

**Found by** a model testing the clients.

**How it showed.** For one period, `export` listed an alarm, and the report said that there was none.

**Cause.** The report chooses events by their rounds, and a late verdict's event bears a later round than its readings.

**Fix.** The summary counts the listed alarms that the period's late verdicts raised after its end. Where those verdicts flag a sensor, it says only that no alarm rose during the period.
The alarm's own section stays in the report of the period in which it rose.

**Cost.** None.

**Test.** `test_a_period_s_report_tells_of_the_alarm_that_its_readings_raised_later`.

**Attempts that failed.** None.
