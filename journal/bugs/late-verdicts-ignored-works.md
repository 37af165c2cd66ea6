# A backlog paged for absences within planned works

**Found by** a model testing the paging.

**How it showed.** Records from within works came just after them, and raised `no_reading`.

**Cause.** Works that were over had been deleted.

**Fix.** The last 64 are kept, and a late verdict is held against those of its own time.

**Test.** `test_a_late_absence_within_works_that_are_over_raises_nothing`.
