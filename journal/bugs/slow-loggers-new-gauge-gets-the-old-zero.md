# Open: a slow logger's new gauge is judged by the old zero

**Found by** a model testing the fixes of the feed.

**How it shows.** A logger's clock is 20 s slow. For so long after a revision, a new gauge's readings are outliers.

**Cause.** [A record goes by the revision of its own time](new-zero-reached-back-into-a-feeds-backlog.md). That fix brought this bug.

**Why it is open.** A prompt logger with a slow clock sends the same bytes at the same moments as a late logger with a right one, and the two need different zeros. The fix stays, as the bug before it needed no fault.

**Test.** `test_a_new_zero_counts_at_once_for_a_logger_whose_clock_is_slow` is expected to fail.
