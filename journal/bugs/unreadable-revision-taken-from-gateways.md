# A leader that could not read a revision took it from the gateways

**Found by.** A model reading the fix for restored logs.

**How it showed.** In a test, a leader whose store failed to give the latest revision told a gateway to forget it. Rounds
would then have been judged under the revision before.

**Cause.** A leader with a pair took the revisions that it had read for all that its log held.

**Fix.** It does so only if its last read succeeded. It costs nothing.

**Test.** `test_a_leader_that_cannot_read_its_latest_revision_takes_nothing_away` in `tests/protocol/test_revisions.py`.
