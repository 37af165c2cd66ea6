# Giving up one note revived revoked tokens

**Found by** a model testing the operator's tools.

**How it showed.** An old list of users was damaged in every copy, and given up. The stations then went by the list before it, and ignored all later ones.

**Cause.** A placeholder does not keep its note's id, and the reader stopped at the first id that was missing.

**Fix.** The reader takes the last list that the log has. If a placeholder follows it, that may have been a revocation, so the list's tokens lapse.

**Cost.** Giving up any note after the last list ends every user's token.

**Test.** `test_a_note_that_was_given_up_brings_no_revoked_token_back`.

**Attempts that failed.** None.
