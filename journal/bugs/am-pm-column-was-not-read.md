# A column of AM and PM was not read

**Found by** a model testing readings files.

**How it showed.** Under `Date,Time,AM/PM`, afternoons were dated as mornings, and played before noon. A note said only that the column was not read.

**Cause.** Only a date and a time of day made up the clock.

**Fix and cost.** A column with that heading is part of the time. Under another heading it still gets only the note, and `time_column` names it.

**A regression, mended.** A model testing the fix found sound files refused, whose times were whole without that column. It is now passed over after an hour above 12 or
an AM or PM that agrees with it, after ISO 8601 with a zone, and after Unix time.
Another model found seven more spellings refused, such as `2026-06-21 09:00:00+00:00`. So the cell is now also passed over wherever the hour agrees with it, and after a bare number,
unless `time_column` or `time_format` calls for it. Its heading no longer hides a zone in the time's.
A column that disagrees with the times, or a `time_format` without `%p` whose hour has no colon after it, can still be refused until `time_column` leaves the column out.
At the upgrade, an afternoon's file can be [played again](file-whose-own-times-move.md).

**Tests.** `test_a_column_of_am_and_pm_is_part_of_the_time`, `test_a_column_of_am_and_pm_may_repeat_what_the_time_says`
and `test_a_column_of_am_and_pm_that_agrees_with_the_times_changes_nothing`.

**Attempts that failed.** None.
