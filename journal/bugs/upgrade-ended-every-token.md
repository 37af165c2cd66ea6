# The upgrade ended every token of a log that had once accepted a loss

**Found by** a model testing the fix of [the revived token](backup-revived-a-revoked-token.md), before its release.

**How it showed.** A cluster of 0.4.0 went on with `--accept-loss`, and got a user afterwards. After the upgrade her token got 401, as if it might have been revoked in the lost part.

**Cause.** A list of 0.4.0 has no mark of the last loss, and that was taken to mean that it was saved before any.

**Fix.** The disks have always recorded how much of the log was left at a loss. Of a list without a mark, only the tokens lapse that were made within that part.

**Cost.** Tokens from before a loss still lapse at the upgrade, as 0.4.0 may have revived them. Until the users next change, a station whose log has had a loss reads a few older lists too.

**Test.** `test_of_the_users_that_0_4_0_saved_only_those_from_before_a_loss_lapse`.

**Attempts that failed.** None.
