# A relay gave up on a lost branch after the pass had ended

**Found by** a model that cut a deep deck between two passes.

**How it showed.** The round had no exact verdict. The rest of the arm answered the first call 36 slots after the gateway's limit, the gateway waited 140 more, and no second call fitted.

**Cause.** A relay extends its limit if a call reaches it late. It measured that against the timetable, though the gateway had already set the pass's times from its own late start.

**Fix.** A relay asks only whether its own branch can still answer by its due time. It knows that branch's height from the reports.

**Cost.** None was measured.

**Test.** `test_on_a_deep_mesh_a_branch_that_is_lost_between_two_passes_leaves_the_verdict_exact`.

**What failed.** By itself it saved no verdict on a full bridge. [Other causes](../time-for-the-verdict.md) came first there.
