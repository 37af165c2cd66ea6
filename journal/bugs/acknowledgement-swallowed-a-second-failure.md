# An acknowledgement swallowed a second failure

**Found by** a model testing the paging.

**How it showed.** A sensor failed for good after the list was read. The acknowledgement got 200, and nothing paged.

**Cause.** The relapse of an unacknowledged alarm left no trace.

**Fix.** It is recorded as a change, which an older list's action cannot cover.

**Test.** `test_an_acknowledgement_covers_no_second_failure_that_its_operator_has_not_seen`.
