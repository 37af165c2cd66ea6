# A shelf made a sensor beyond a limit wait twice

**Found by.** `python -m benchmarks.late_alarms --swinging --first 48001583 --seeds 1`, among fresh seeds.

**How it showed.** A sensor was due at `low`, and paged 13 rounds later. The bound is `off_rounds`, which was 10.

**Cause.** It waited in an alarm that had just risen, and an operator shelved that alarm. The waiting sensors then went through admission again, and joined
another alarm of the channel. That one had risen since, so the wait began anew. Two alarms that are shelved in turn could have prolonged it further.

**Fix.** Sensors that wait in an alarm when it is shelved always get a new alarm, which rises at once. The rule already said so.
The other way was to let the second alarm rise early. That would have broken the promise that an alarm pages at most once in `off_rounds`.

**Tests.** `test_a_sensor_that_was_waiting_in_a_shelved_alarm_does_not_wait_again_in_another`, and the seed in
`test_damage_that_swings_between_two_values_rises_in_whatever_order_its_records_come`.
