# One delivery that was always refused kept every later alarm back

**Found by** a model reading the project's own stated limits.

**How it showed.** A receiver that choked on one delivery, or only on `not_saving`, got nothing more, and the lead went round the
stations.

**Cause.** Each step tried the first thing due, and ended at its failure.

**Fix.** After 15 s of refusals the other jobs get their turn, and alarms behind the refused delivery go ahead as
`unsaved_raised`. Saved deliveries keep their order, and none is dropped. A leader that gets others through keeps the lead. A
receiver that is down gets up to three tries where it got one, and an alarm may be told twice.

**Test.** `test_a_delivery_that_is_always_refused_keeps_no_other_alarm_from_the_receiver`,
`test_a_receiver_that_refuses_notices_still_gets_the_alarms`. Skipping the delivery was rejected: receivers drop lower numbers, so
it could never be sent again.
