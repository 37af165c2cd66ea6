# The report on a run of 0.4.0 ignores `range` (open)

**Found by.** A model testing the fixes to downloads and baselines.

**How it showed.** It promised to catch rises that would be no reading.

**Cause.** Those results do not hold the ranges.

**Fix.** None yet.

**Cost.** None.

**Test.** `test_no_catch_outside_the_range_is_promised_of_an_earlier_release_s_results` is expected to fail.

**Attempts that failed.** None has been made.
