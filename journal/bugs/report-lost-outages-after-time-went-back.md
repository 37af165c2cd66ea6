# The report lost every outage after the log's time had gone back

**Found by.** A model testing the reports.

**How it showed.** A log that was played fast and then in real time was 99% available, with 21 of 128 rounds refused.

**Cause.** Each round was placed at the greatest time so far, so those after the step back had no length.

**Fix.** Lengths go by an axis that moves on one interval where time goes back. Dates are the rounds' own. Trends use the
same axis.

**Test.** `test_outages_count_and_keep_their_dates_after_the_logs_time_has_gone_back` in `tests/web/test_report_truth.py`.
