# Shelving an alarm that was just reset silenced new damage

**Found by** a model following up suspected faults.

**How it showed.** The shelving got 200, and the next alarm went straight under it.

**Cause.** Nothing looked for a reset.

**Fix.** An alarm that has been reset cannot be shelved, nor acknowledged from an older list.

**Test.** `test_an_action_on_an_alarm_that_a_colleague_has_reset_is_refused`.
