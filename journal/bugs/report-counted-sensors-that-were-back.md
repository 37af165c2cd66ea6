# The report's gravest alarm counted sensors that had long been back

**Found by.** A model testing the report.

**How it showed.** It was "14 sensors beyond a limit" when 13 had been back for 94 minutes and one was over by 1.7. It outranked five
cracked hangers.

**Cause.** The title came from the alarm's last rise, and every limit's alarm ranked before every outlier.

**Fix.** It counts and names those that are beyond at the period's end. If only `low` or `high` is passed, and by less than the threshold,
the alarm ranks among the outliers by that amount.

**Cost.** None.

**Test.** `test_a_limit_alarm_counts_and_ranks_by_those_that_are_still_beyond`.

**Attempts that failed.** None.
