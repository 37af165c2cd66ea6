# A fast logger's unchanged gaps look filled in

**Found by.** A model testing the fixes to downloads and baselines.

**How it showed.** An overlap that began off the last grid was asked about, though its rows were the same.

**Cause.** A shifted round can have more readings than either of the played ones that it straddles.

**Fix.** Each reading is looked up at its own time, in the round that was played for that time. The last played record is also recognized if
rows that came after the file's end now stand in for its empty cells.

**Cost.** None.

**Test.** `test_a_fast_logger_s_unchanged_gaps_are_not_taken_for_filled_in` and
`test_a_fast_logger_s_gap_in_the_last_played_row_costs_no_question`.

**Attempts that failed.** None.
