# Dates in digits were taken for Unix time

**Found by** a model testing the readers, as a lead.

**How it showed.** `2403160800` (yymmddhhmm) was dated 2046, and yyyydddhhmmss and yyyymmddhhmmssff 2034.

**Cause.** Of the dates that have the size of Unix time, only yyyymmddhh was looked for.

**Fix and cost.** A column whose numbers all spell a date in one of these forms is refused, and the message names a pattern for `time_format`.
A few true Unix times can do that by chance, and then need `time_format = "unix"`.

**Test.** `test_a_date_in_digits_is_not_taken_for_unix_time`.
