# `revise` took an `interval_seconds` with which the feed could not start

**Found by** a model testing the feed.

**How it showed.** The revision was saved, and the feed refused the folder at its next start.

**Cause.** Only the feed's start checked that setting.

**Fix.** A revision of a live, wired site is checked too. That has no cost, and no attempt failed.

**Test.** `test_a_revision_with_an_interval_that_no_feed_could_start_with_is_refused`.
