# `calibrate --from` missed a replaced gauge in results of 0.4.0

**Found by.** A model testing the fixes to downloads and baselines.

**How it showed.** A gauge that was replaced after its period of learning had opened got the old gauge's line.

**Cause.** The revisions of a `run` or a station of 0.4.0 lack `learning` and `rebased`, which was read as nobody.

**Fix.** Both are taken from the words of those revisions' changes, which 0.4.0 has fixed for good.

**Cost.** Those words name five sensors at most. After a larger revision, every sensor that has a baseline keeps it, and is named.

**Test.** `test_a_gauge_that_was_replaced_since_its_period_opened_does_not_get_the_old_one_s_line` and
`test_a_replaced_gauge_that_an_earlier_release_only_counted_does_not_get_the_old_one_s_line`.

**Attempts that failed.** None.
