# After a backfill, a limit alarm never rose for growth again

**Found by** a model testing [the one count](../late-alarms.md). No release had it in this form.

**How it showed.** A backlog showed growth, which paged. The sensor then went to 50,000, and nothing did.

**Cause.** An old reading does not move the value from which growth counts, so the told spell of growth never ended.

**Fix.** Each growth is counted from nothing. The live readings may then page once more for the same growth.

**Test.** `test_growth_that_a_backlog_showed_hides_no_further_growth`.
