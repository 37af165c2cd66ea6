# `reset --all` ended 10,000 alarms and said that nothing was changed

**Found by** a model testing under load.

**How it showed.** Of 10,001 alarms, the last was listed again before the operator confirmed.

**Cause.** Each 10,000 are one action, and the refusal of one was raised as that of all.

**Fix.** The others go on. The station is then asked which of the refused are still active.

**Test.** `test_a_reset_of_several_actions_goes_on_past_one_that_is_refused`.
