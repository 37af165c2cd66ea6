# A scripted revision that was given back to a restarted host came into force early

**Found by** a model testing [the fix for ended loans](gateway-restart-ended-a-loan.md), which had caused it.

**How it showed.** A lone station borrowed `revisions/8/` in round 5, and its host restarted. Rounds 6 and 7 were saved under that revision.

**Cause.** Every revision that was given back was due at once.

**Fix and cost.** A scripted one keeps its own round, as when a station announces its log's revisions afresh. It costs nothing.

**Test.** `test_a_scripted_revision_that_is_given_back_is_still_due_in_its_own_round`.

**Attempts that failed.** None.
