# The report guessed the rounds' intervals, and misjudged a period's ends

**Found by** a model testing the report.

**How it showed.**

1. A slower download's rounds were standstills in a report from a store, or once the present records came every round.
   The other way round, exactly even outages passed for slow records.
2. A period that ended on an hourly record counted it for an hour, though the next download began ten minutes later.
   A standstill at either end of a period was dropped if its part in the period was shorter than the interval.
3. In real time, on hourly records without dates, a standstill of under 90 minutes could be hidden.

**Cause.** The log held no intervals, and the steps between rounds fit both stories. At a period's ends the report ignored the rounds beside it.

**Fix.** A station saves its dated file's first round, start and interval as a note. A round with the time that such a note gives it has
that interval, and any other has `round_seconds`. The rounds before and after a period say whether a standstill lies at its ends.

**Cost.** One note for each download. A station reads all its notes for the first report after its start. If a download is played
while nothing can be saved, and every station that played it restarts on the next one first, its slow rounds show as standstills.

**Tests.** `tests/web/test_report_downloads.py`, which holds random periods against the truth, and
`test_a_stations_folder_knows_the_interval_of_each_download`. The earlier tests of the guess now save the rounds of 0.2.0,
for which it [remains](report-on-released-rounds.md). No attempt failed.
