# The report on a run of 0.4.0 ignores `range`

**Found by.** A model testing the fixes to downloads and baselines.

**How it showed.** It promised to catch rises that would be no reading.

**Cause.** Those results do not hold the ranges.

**Fix.** A revision's `value_ranges` names every channel, with null for one that has no range. Where the results lack it, the report gives
no figures for that channel, and says why.

**Cost.** A report on a `run` or a station of 0.4.0 lacks these figures, even if the site has no ranges. The run can be repeated.

**Test.** `test_no_catch_outside_the_range_is_promised_of_an_earlier_release_s_results`.

**Attempts that failed.** None.
