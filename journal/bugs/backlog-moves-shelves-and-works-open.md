# Open: a backlog moves new shelves and works into the past

**Found by** a model testing under load.

**How it shows.** A feed had been down for 30 s when an alarm was shelved and works were planned, each for 28 s. Once it was back, the shelf ended after 4 s, and the planned absence paged. Loggers that upload in batches do the same.

**Cause.** The fix for a logger's slow clock. If the round after an action is far behind the true time, what was just begun moves back with it. That round can be a backlog's oldest.

**Why it stays.** A log does not say when its rounds came, so a backlog and a slow clock leave the same log. Without the move, a slow clock prolongs a shelf by its whole error, and hides growth. A page too many is the lesser harm.

**Left to try.** Have the leader save the true time when a shelf or works should end, and end them by that note. No attempt was made.

**Test.** `test_a_shelf_and_works_that_begin_before_a_backlog_keep_their_times` is expected to fail.

**It also hides absences,** as a model testing the alarms found. Works that have moved back excuse their sensors' absences in the backlog.
And once an earlier action has shown a slow clock, a stated `end` is not moved at all, so those works end late. `WorksSchedule.book` could take the known lag off the stated times. That was not tried.
`test_works_end_at_their_stated_time_though_the_records_clock_is_slow` is expected to fail.
