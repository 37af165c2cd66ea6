# No alarm was sent while all stations rebuilt theirs

**Found by** a model reading the project's own stated limits.

**How it showed.** After an upgrade or a restore, the webhook was silent for about 11 minutes for each year of rounds.

**Cause.** Every delivery came from the index, which is rebuilt from round 0.

**Fix.** After 15 s the leader also applies the rules to the last rounds alone, and sends what they raise as `unsaved_raised`. It
knows no shelves or works then, so it may tell of too much. `/api/alarms` still gets 503 until the rebuild is over.

**Test.** `test_a_crack_is_told_while_the_index_is_rebuilt`. Converting the old index was rejected, as that serves one upgrade and
no restore.
