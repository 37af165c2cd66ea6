# A reset cleared an alarm whose value nobody had seen

**Found by** a model testing resets.

**How it showed.** Pins filled the watch list, and an alarm said that it awaited its value. A reset cleared it in the next round, on a value that was 63 rounds old.

**Cause.** Such an alarm counted as hidden, and a place that was vouched for passed with no value.

**Fix and cost.** Its reset gets 409, and a place that is vouched for counts only in a round that has the value.

**Tests.** `test_an_alarm_that_awaits_its_value_cannot_be_reset` and `test_a_reset_alarm_does_not_clear_without_its_value`, in `tests/alarms/test_proof.py`.

**Attempts that failed.** None.
