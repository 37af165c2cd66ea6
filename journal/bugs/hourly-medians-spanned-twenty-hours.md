# "Hourly medians" spanned 20 hours

**Found by.** A model testing the commands as a user.

**How it showed.** With a logger's 10-minute records, each covered 20 hours of the report's own time axis.

**Cause.** A sensor counts hours in rounds of `round_seconds`, and the title was fixed.

**Fix.** The report and the dashboard give the time that a median stands for.

**Cost.** None.

**Test.** `test_a_slow_loggers_medians_are_not_called_hourly`.

**Attempts that failed.** None.
