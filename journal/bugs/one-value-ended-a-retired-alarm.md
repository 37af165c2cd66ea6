# One value at home, beside a retirement, ended a slack hanger's alarm

**Found by** a model testing the fix for [a sensor that is put back](put-back-without-its-alarm.md).

**How it showed.** A slack hanger read its old value in the round before it was retired, or in the first two after it was put back. It then had no alarm.

**Cause.** Both rules went by one round, where an alarm needs `off_rounds` to clear.

**Fix and cost.** Every sensor that is retired in alarm is remembered, until `off_rounds` of its values running have been at home. Its value is fetched for that long.

**Test.** `test_a_few_values_at_home_beside_its_retirement_do_not_end_a_slack_hangers_alarm`, in `tests/alarms/test_proof.py`.

**Attempts that failed.** None.
