# A retained record that was dated ahead came true by waiting

**Found by** a model that checked the code against its libraries' manuals.

**How it showed.** It was judged after a restart, in a round in which it was not measured.

**Cause.** Each subscription had the broker send it again.

**Fix.** Retained messages are taken only with a new subscription.

**Cost.** None is known.

**Test.** `test_a_retained_record_that_is_dated_ahead_does_not_come_true_at_a_restart`.

**Attempts that failed.** None.
