# A column of AM and PM under another heading was not read

**Found by.** A model reviewing the journal.

**How it showed.** Under `Date,Time,Meridiem`, afternoons were dated as mornings, with only a note.

**Cause.** The column was known only by its heading.

**Fix.** A column that is no sensor's, and whose cell in a record is AM or PM, is part of the time under any heading or none.

**Cost.** None.

**Test.** `test_a_column_of_am_and_pm_is_part_of_the_time`.

**Attempts that failed.** None.
