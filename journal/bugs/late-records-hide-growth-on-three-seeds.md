# Late records can hide an outlier's growth

**Found by** three of 2,000 fresh seeds of `benchmarks.late_alarms`: 4600314, 4600486 and 4601629.

**How it showed.** "S12 grew to 5950 by tick 182, and no rise showed as much." The same records give that rise when they come in time.

**Cause.** It has not been traced, and no fix has been tried.

**Test.** `test_growth_that_rises_in_time_is_shown_though_records_come_late` is marked as a known issue, with a case for each seed.
