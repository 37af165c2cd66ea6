# Works and shelves went by the local readings file

**Found by** a model testing the operator's tools.

**How it showed.** With hourly readings, a backup or a station without them dated works 59.5 minutes early. An alarm then had
another id, and its acknowledgement was not shown.

**Cause.** The next round's time was the last one's plus the readings' interval, which the log did not hold.

**Fix.** Each action saves that step. For older actions it is the gap between the rounds' own times. Older works that were planned
after exactly one round, or on readings with an interval but no dates, still need the readings.

**Test.** `test_works_and_shelves_on_hourly_readings_are_the_same_without_the_readings`. Taking the step only from the rounds was
rejected, as one round has no gap.
