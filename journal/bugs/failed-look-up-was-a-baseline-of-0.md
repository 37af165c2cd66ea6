# `#N/A` as a baseline was read as 0

**Found by.** A model testing the commands as a user.

**How it showed.** A spreadsheet's look-up failed for one gauge's `per_kelvin`. `check` said nothing, and the sound gauge raised an alarm.

**Cause.** The roster took every marker of no reading for an empty cell.

**Fix.** `#N/A` and `NaN` are results of a failure, so they are refused as a baseline, unless a log has the table already.

**Test.** `test_a_doubtful_table_is_refused_unless_a_log_has_it_already`.
