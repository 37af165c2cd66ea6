# After a restore, a replaced gauge's records were judged by the old gauge's zero

**Found by** a model testing restores.

**How it showed.** A gauge was replaced after the backup. Once the log had gone on from that, all of the new gauge's records were outliers and paged, before the revision could be saved again.

**Cause.** The latest revision that was left stood in for the lost one.

**Fix.** The spool keeps each revision's baselines and channels. A revision from before the loss [takes](../feed-revisions.md) no reading whose sensor had others at its time.
Those readings wait, and the status names their sensors. They are judged as soon as the lost revision or any new one is saved.

**Options that lost.** Judging nothing until the next revision would miss damage at all other sensors. Having the feed save the revisions again would undo a restore that was meant to drop one.

**Cost.** These sensors are `unreached` until then, which raises that alarm. A lost query or limit is not waited for, as the readings mean the same under the old one.

**Test.** `test_readings_wait_for_the_zeros_that_a_restore_has_lost`. `test_an_unsaved_verdict_is_judged_again_if_the_log_loses_its_revision` had asked for the old zero, and now loses a limit.
