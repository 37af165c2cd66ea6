# Going on from a backup revived a revoked token

**Found by** a model following a lead from the manual.

**How it showed.** A user was revoked after a backup. When the log went on from that backup, the token worked again.

**Cause.** The revocation was lost with the log's end, and nothing in the log can tell of it.

**Fix.** Each list of users records the log's mark of its last accepted loss. Under another mark, all its tokens lapse. A backup that has not caught up takes no user's token at all. An administrator adds the users again. Confirming old tokens was not built: if a token was replaced after the backup, as for a lost phone, that would revive the wrong one.

**Cost.** After `--accept-loss`, every person and program needs a new token. Tokens that 0.4.0 made [before a loss](upgrade-ended-every-token.md) lapse at the upgrade.

**Test.** `test_no_token_of_a_backup_works_when_the_log_goes_on_from_it`, and `test_no_token_outlasts_a_loss_of_the_logs_end_until_its_user_is_added_again`.

**Attempts that failed.** None.
