# A fast logger's unchanged gaps look filled in (open)

**Found by.** A model testing the fixes to downloads and baselines.

**How it showed.** An overlap that began off the last grid was asked about, though its rows were the same.

**Cause.** A shifted round can have more readings than either of the played ones that it straddles.

**Fix.** None yet.

**Cost.** None.

**Test.** `test_a_fast_logger_s_unchanged_gaps_are_not_taken_for_filled_in` is expected to fail.

**Attempts that failed.** None has been made.
