# A backup that was interrupted could not be repeated

**Found by.** A model testing the operator's tools.

**How it showed.** A hidden `.partial-*` folder stayed, and the retry was refused as the target was not empty.

**Cause.** SIGTERM ended the command without cleaning up, and nothing can after SIGKILL.

**Fix.** It cleans up on SIGTERM. It also locks the target, and deletes what an earlier one left there.

**Test.** `test_a_backup_that_was_ended_can_be_repeated`.
