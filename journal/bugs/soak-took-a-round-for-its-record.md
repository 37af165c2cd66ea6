# The fault simulation took a round's number for its record's

**Found by** `test_a_refusal_never_names_a_revision_that_was_not_yet_due`, once changes to the mesh had moved its timing.

**How it showed.** Round 11's histogram did not fit record 11. On all three channels it fitted record 0.

**Cause.** The check was wrong. The stations had gone back to a backup with no round and no placing of the readings file. So the host played the file from its first record, in round 11.

**Fix.** The check takes the file's first round from the saved placing.

**Cost.** None.

**Test.** The one above.
