# Open: a slow logger's new gauge is judged by the old zero

**Found by** a model testing the fixes of the feed.

**How it shows.** A logger's clock is 20 s slow. For so long after a revision, a new gauge's readings are outliers.

**Cause.** [A record goes by the revision of its own time](new-zero-reached-back-into-a-feeds-backlog.md). That fix brought this bug.

**Why it is open.** A prompt logger with a slow clock sends the same bytes at the same moments as a late logger with a right one, and the two need different zeros. The fix stays, as the bug before it needed no fault.

Take a revision at 12:00:00, and a logger whose every record arrives 20 s after the time that it bears. The record of 11:59:50 arrives at 12:00:10. If the clock is slow, it is the new gauge's. If the line is slow, it is the old gauge's.
A logger answers no question, so no rule on times can get both right. Three were weighed:

| rule | why not |
|---|---|
| Add the logger's least delay to its times | It gives the new zero to the old gauge of every logger that is merely late |
| Judge neither way within that delay | A logger that sends yesterday's file would lose hours of readings at each new baseline |
| Take the zero that makes the reading look sound | It hides damage of the same size |

**Test.** `test_a_new_zero_counts_at_once_for_a_logger_whose_clock_is_slow` is expected to fail.
