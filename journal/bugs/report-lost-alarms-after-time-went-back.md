# The report lost alarms from before the log's time had gone back

**Found by** a model testing the report.

**How it showed.** A log was played fast, and then in real time. A report with `--to` said that there was no alarm, while a crack's stood.

**Cause.** Every event was held against the period's end by its time. Those of the fast rounds lay after it. At the period's start, the same
mistake brought in alarms that had cleared long before.

**Fix and cost.** Events go by their rounds. Only an action of the two rounds before either end goes by its time. It costs nothing.

**Test.** `test_alarms_from_before_the_logs_time_went_back_count_by_their_rounds` in `tests/web/test_report_truth.py`. No attempt failed.
