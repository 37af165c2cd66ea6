# The export of a period missed an alarm whose records came late

**Found by** a model testing the clients.

**How it showed.** The alarm was in the file of a later period, with a time before that period's start.

**Cause.** Alarms were chosen by their rounds, and a late one has the number of the last saved round.

**Fix.** `export` chooses alarms by their own times, as it does events.

**Cost.** None.

**Test.** `test_a_late_verdicts_alarm_is_exported_under_its_own_time`.

**Attempts that failed.** None.
