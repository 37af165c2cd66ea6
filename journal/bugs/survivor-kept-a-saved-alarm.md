# A saved alarm paged nobody if the survivor had no readings

**Found by** a model testing alarms and paging.

**How it showed.** The receiver was away for three seconds as a strike was saved. Both followers and the feed then lost power. The survivor listed the
alarm, and sent only `not_saving`.

**Cause.** A station stood in for the leader only if it had pending rounds. Alertmanager's sender never sent a saved alarm without a pair.

**Fix.** Any station that has been unable to save for 15 s tells what it knows of, even from a log that has not caught up.
[The design](../one-pager.md) has the options and the costs.

**Test.** `test_a_survivor_without_readings_pages_a_saved_alarm_that_had_not_got_through`. No attempt failed.
