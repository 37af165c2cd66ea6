# A column of AM and PM was not read

**Found by** a model testing readings files.

**How it showed.** Under `Date,Time,AM/PM`, afternoons were dated as mornings, and played before noon. A note said only that the column was not read.

**Cause.** Only a date and a time of day made up the clock.

**Fix and cost.** A column with that heading is part of the time. Under another heading it still gets only the note, and `time_column` names it.

**Test.** `test_a_column_of_am_and_pm_is_part_of_the_time`.

**Attempts that failed.** None.
