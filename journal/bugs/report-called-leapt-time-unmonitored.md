# The report called time unmonitored that late verdicts had judged

**Found by** a model testing backlogs. The trial of many tellings had an excuse for it.

**How it showed.** A feed came back after a day, and leapt to a live overload. Every record got a verdict, but the report gave 3% coverage and availability. Without the overload it gave 100%.

**Cause.** The report knew a late verdict only beside a round of the same time.

**Fix.** Late verdicts on times between two rounds count as rounds, on either side. Blind parts and slow sensors go by consecutive numbers, so `report/between.py` numbers both kinds in one series, and gives the rounds' own numbers back for the page. The trial's excuse is gone.

**Cost.** Beside a mesh, one more request finds the fed side's first round.

**Tests.** `test_times_that_have_only_late_verdicts_count_as_monitored` and `test_the_report_counts_a_fed_time_that_has_only_a_late_verdict`.
