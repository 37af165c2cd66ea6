# A lone station that had missed a reset did not page new damage

**Found by** a model testing the paging on running clusters.

**How it showed.** A station was down for one round, in which a mended hanger's alarm was reset. It came back alone, the hanger failed again, and nothing paged.

**Cause.** It doubted its alarms only after missing `off_rounds`, and never a shelved one. So it took the failure for the silent relapse of an alarm that nobody had handled.

**Fix.** A station that judges ahead of the log takes each saved alarm that could be reset for reset. It does so for a shelved one only after missing rounds, or a shelved loose wire would page throughout an outage. The rounds that it has missed count towards that.

**Attempts that failed.** Doubting the alarms that it had raised itself paged a loose wire at every flap. Counting missed rounds by their times paged every alarm of a file with a record every ten minutes.
So times count only across a change of clock, which skips no number, and there by the readings' interval.

**Cost.** While no rounds are saved, a gauge that flickers pages once more. So does each standing alarm, if the gateways were away for `off_rounds` and come back to a lone station. Those ids are `merged` later.

**Test.** `test_a_lone_station_pages_a_second_failure_though_it_has_missed_the_reset` and `test_a_lone_station_counts_the_rounds_that_it_missed_across_a_change_of_clock`.
