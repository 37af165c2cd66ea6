# After a backup brought back lists of users, nobody could be revoked

**Found by** a model testing the operator's tools.

**How it showed.** Two lists of users were given up, a user was added, and then a backup brought the lists back. Every revocation got 503, and the token went on acting.

**Cause.** A change is saved under the id that follows the last list's. The new list had used a lost one's id again, so the next id was that of a list which had come back.
The log took the change for saved.

**Fix.** A station asks the log whether an earlier note has the next id, and passes over each that is taken.

**Cost.** None.

**Test.** `test_users_can_be_revoked_after_a_backup_has_brought_back_lists_that_were_given_up`.

**Attempts that failed.** None.
