# The report took repeated outages for the interval

**Found by.** A model testing the clients.

**How it showed.** A gateway that died after each round gave an availability of 88% for 20%.

**Cause.** The interval was the lower quartile of the steps between rounds.

**Fix.** It is the site's own. Only a source that lacks the readings and the true time goes by the steps, and only if
they are exactly even. That guess now serves only the rounds of 0.2.0, as [the log holds the intervals](report-guessed-intervals.md).

**Test.** `tests/web/test_report_truth.py`.
