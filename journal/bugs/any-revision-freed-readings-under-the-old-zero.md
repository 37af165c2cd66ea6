# After a restore, any revision freed the waiting readings under the old zero

**Found by** the model that fixed the feed, by reading.

**How it showed.** A replaced gauge's readings waited for its lost zero. A revision that only set a limit had them judged by the old gauge's zero.

**Cause.** Only revisions from before the loss were barred from them.

**Fix.** A sensor's baseline or channel stays outdated until a revision changes it to the lost one or a new one. `--from` with a time after the restore gives the lost revisions up.

**Cost.** An operator who meant to drop a baseline must say so, and its sensor is `unreached` until then.

**Tests.** `test_a_revision_that_has_no_newer_zero_frees_no_reading_that_waits`, `test_a_from_after_the_restore_gives_up_the_lost_zeros`.
