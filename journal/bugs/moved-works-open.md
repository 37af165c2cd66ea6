# Shelves and works that a step back has moved (open)

**Found by** a model testing the fix that moves them back with the rounds' times.

**How it shows.**

1. The times went back by 30 s, and the cluster later stood still for 45 s. A shelf of 100 s lasted 134 s, as it did before that fix.
2. Works that were moved back and have ended are reported under their first dates, and in later periods.

**Cause.** A leap forward that is as long as the step back is taken for a wrong clock that is set right. In the log the two look the same.
The report takes the dates of works from their events, which never change.

**Tests.** `test_a_long_standstill_after_a_step_back_counts_too` and `test_works_that_a_step_back_has_moved_are_in_no_period_after_their_end`
are expected to fail. No fix was tried.
