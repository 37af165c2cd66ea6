# A new zero that was undone still ended a hidden alarm

**Found by** a model testing the stations.

**How it showed.** A hidden hanger had another zero for four rounds. Its alarm cleared under the zero with which it had risen.

**Cause.** Each revision counted by itself.

**Fix and cost.** An alarm whose sensor has the zero and channel of its first listing clears only if it is back. An alarm that has already cleared does not return.

**Test.** `test_a_zero_that_is_undone_while_its_alarm_is_active_does_not_end_it`, in `tests/alarms/test_many_revisions.py`. No attempt failed.
