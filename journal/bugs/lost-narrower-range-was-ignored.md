# A narrower range that a restore had lost was ignored

**Found by** the model that fixed the feed, by reading.

**How it showed.** After the restore, a value that the lost `range` makes no reading was judged as one.

**Cause.** A reading waited only if the restored range blanked it and the lost one did not.

**Fix.** It waits wherever the two differ, until a revision has the lost range or a new one.

**Cost.** Such a value raises no outlier's alarm meanwhile, as it would not have without the restore.

**Test.** `test_a_reading_that_only_a_lost_range_blanks_waits_for_a_range`.
