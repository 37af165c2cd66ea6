# A lower k cleared an alarm whose value nobody had fetched

**Found by** a model testing the fix for [a reset without a value](reset-cleared-without-a-value.md).

**How it showed.** Pins filled the watch list. A gauge had moved on from where it was listed, into another crowd. A revision lowered k, and its alarm cleared at once.

**Cause.** Whether it had moved since its listing was judged by its last known value, which was that of the listing. A higher threshold had the same mistake.

**Fix and cost.** The round that clears it must have its value. Where a higher threshold meets over 200 alarms, those that it would not have raised still clear
without: their values would take many turns of the watch list.

**Test.** `test_a_milder_query_clears_no_alarm_that_awaits_its_value` and the test after it, in `tests/alarms/test_proof.py`.

**Attempts that failed.** None.
