# A backlog moves new shelves and works into the past

**Found by** a model testing under load.

**How it shows.** A feed had been down for 30 s when an alarm was shelved and works were planned, each for 28 s. Once it was back, the shelf ended after 4 s, and the planned absence paged. Loggers that upload in batches do the same.

**Cause.** The fix for a logger's slow clock. If the round after an action is far behind the true time, what was just begun moves back with it. That round can be a backlog's oldest.

**Why it stayed for a release.** A log does not say when its rounds came, so a backlog and a slow clock leave the same log. Without the move, a slow clock prolongs a shelf by its whole error, and hides growth. A page too many is the lesser harm.

**Tried.** With `_mind_lag` left out, this bug's test passes, but `test_shelves_and_works_last_as_long_as_was_asked_though_the_records_clock_is_slow` fails. Up to the first round after their actions, the two logs differ in little but the size of the lag.

**The idea.** Have the leader save the true time when a shelf or works should end, and end them by that note. That needs a new kind of note.


**It also hides absences,** as a model testing the alarms found. Works that have moved back excuse their sensors' absences in the backlog.
**Fixed** by [the stations' clock](../site-clock.md).
