# `tune` counted gaps as time that it had judged

**Found by.** A model testing the commands as a user.

**How it showed.** With a gap of three days inside two hours of readings, 192 false alarms a day became 5.2, and limits were suggested from
those two hours.

**Cause.** The time was the number of rounds, with or without readings.

**Fix.** Each channel has its own time. A round with readings stands for the time until the next, unless that wait is long enough for a
`no_reading` alarm by the site's `due_seconds`.

**Cost.** None.

**Test.** `test_a_gap_is_not_time_that_was_judged` and `test_a_slow_loggers_readings_cover_the_time_between_them`.

**Attempts that failed.** None.
