# The report misjudged the records of an earlier, slower download

**Found by** a model testing the report.

**How it showed.** An hour in which half of the sensors had no record stopped being a gap once a download of 60 s records had been played.
A period that began within the last hourly record before a faster download began with a standstill. And a day's standstill
between 10-minute records and daily ones read as monitored.

**Cause.** Whether a loss had lasted went by the site's present interval. The time before the period's first round went by that round's interval,
not by that of the round before. The step between two downloads counted as the later one's if it was as long.

**Fix and cost.** The first two go by the rounds' own intervals. A step into the refused round with which a download begins starts no run of equal steps.
Losses of one or two rounds that span over 60 s are now held in memory until the period has been read.

**Test.** `test_whether_a_loss_lasted_goes_by_its_own_downloads_interval`, `test_a_standstill_as_long_as_the_next_downloads_interval_is_a_gap` and
`test_a_period_that_begins_within_a_slower_downloads_last_record_has_no_gap` in `tests/web/test_report_truth.py`. No attempt failed.
