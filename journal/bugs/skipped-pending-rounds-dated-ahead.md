# Skipped pending rounds are dated in the future

**Found by** a model testing [the fix for a returning host's times](old-answers-turned-time-back.md).

**How it shows.** The host returns while there is no pair. `/api/pending` dates the refused rounds that it skipped up to 14 s ahead, and the next one 24 s back. The saved times are right.

**Cause.** Those drafts have no time, and `Times.expected` goes by the last saved round alone, not by the next that was seen.

**Test.** `test_pending_rounds_that_were_skipped_are_dated_before_the_next_that_was_seen` is expected to fail.

**Attempts that failed.** None was made.

**Closed** by [names and numbers](../round-numbers.md). The node dates the rounds of its forecast between their neighbours, as the leader will.
