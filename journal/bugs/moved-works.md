# Shelves and works around a step back in time

**Found by** a model testing the fix that [moves them back](shelf-outlasts-a-step-back.md) with the rounds' times.

**How it showed.**

1. The times went back by 30 s, and the cluster later stood still for 45 s. A shelf of 100 s lasted 134 s. A standstill followed by a
   smaller step back lengthened it too, and so did a step back after the records had become slower.
2. Works that were moved back were reported under their first dates. They were listed in later periods, as were works that had run out before the step.
3. A revision gave hourly elapsed times a `start_time`. Any action before the first dated round then ended open shelves and works.

**Cause.** A leap that undid the one before was taken for a wrong clock being set right, but a standstill gives the same times.
The report went by the dates in the events, which never change. And an action saved the hourly step while the rounds were still 30 s apart.

**Fix.** Every leap forward counts as time that has passed, and every step back moves the end. Works that only a leap had reached keep
their dates if a step back of the same size undoes it, less the time that they have served. Works now have an `over_round`, by which the report selects them, and it shows both pairs of dates.
An action saves the readings' step only once the rounds have dates.

**Cost.** If most clocks are wrong for a while and then set right, open shelves and works end early by the error. No rule can avoid both
that and the bug, as the two logs are the same. An early end silences nothing.

**Tests.** `tests/alarms/test_leaps.py`, where two cases of a clock that is set right now expect the early end, and
`test_works_that_a_step_back_has_moved_are_in_no_period_after_their_end` with the test after it.

**An attempt that failed.** Keeping the dates after any step back into the leap let works that began between two downloads run twice.
