# The report took the present interval for every download

**Found by.** A model testing a logger's downloads.

**How it showed.** After a download with records every 10 minutes, 20 complete hourly rounds before it had an
availability of 17%. The other way round, a standstill of 40 minutes was hidden.

**Cause.** Every round stood for the running site's present interval. The log holds no intervals.

**Fix.** The rounds of one download are exactly one step apart, so a step that repeats is the interval of its rounds.
It costs a second reading of up to 100 rounds beside the period. A download of under three rounds takes the interval
of the one before.

**Still open.** If the present interval is `round_seconds` or less, or the source lacks the readings, the rounds of a
slower download can show as standstills. Taking every repeated step of over 120 s for an interval would hide the outages
of `test_repeated_outages_are_not_taken_for_the_interval`. A whole fix needs the interval in the log.

**Test.** `tests/web/test_report_truth.py`, the two tests with `download` in their names. The open case is a `known_issue` there.
