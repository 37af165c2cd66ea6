# A second failure of 60 d paged nobody

**Found by** a model testing [the one count](../late-alarms.md). No release had it in this form.

**How it showed.** An unacknowledged slight alarm's sensor recovered, and then failed for good. 0.4.0 had paged that.

**Cause.** The relapse was silent, and yet became the start from which growth counts.

**Fix.** A silent relapse can only lower that start.

**Test.** `test_a_second_failure_that_is_far_worse_raises_an_unacknowledged_alarm_again`,
`test_a_second_failure_that_is_far_worse_raises_an_unacknowledged_limit_alarm_again`.
