# A thousand skipped revisions overflowed the stack

**Found by** a model testing the alarms.

**How it showed.** After about 1,000 revisions, a station that judged before its alarms were ready died of a
`RecursionError`.

**Cause.** The alarms recursed once for each revision that they had not seen.

**Fix and cost.** It is a loop.

**Test.** `test_rounds_may_skip_more_revisions_than_python_can_recurse` in `tests/alarms/test_proof.py`.

**Attempts that failed.** None.
