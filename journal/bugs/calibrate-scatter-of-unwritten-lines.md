# `calibrate` gave the scatter about lines that it had not written

**Found by.** A model testing the commands as a user.

**How it showed.** Over 1.8 K it fitted only zeros, and gave a scatter of 0.2 about the baselines where that was 3.9.

**Cause.** The scatter is about a gauge's own line, and stayed when that line's slope was not used.

**Fix.** The figure covers only the gauges whose own slope is written, and is left out if most have none.

**Cost.** None.

**Test.** `test_no_scatter_is_given_about_lines_that_were_not_written`.

**Attempts that failed.** None.
