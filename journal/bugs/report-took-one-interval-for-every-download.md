# The report took the present interval for every download

**Found by.** A model testing a logger's downloads.

**How it showed.** After a download with records every 10 minutes, 20 complete hourly rounds before it had an
availability of 17%. The other way round, a standstill of 40 minutes was hidden.

**Cause.** Every round stood for the running site's present interval. The log holds no intervals.

**Fix.** The rounds of one download are exactly one step apart, so a step that repeats is the interval of its rounds.
It costs a second reading of up to 100 rounds beside the period. A download of under three rounds takes the interval
of the one before.

That guess now serves only the rounds of 0.2.0, as [the log holds the intervals](report-guessed-intervals.md).

**Test.** `tests/web/test_report_truth.py`, the two tests with `download` in their names.
