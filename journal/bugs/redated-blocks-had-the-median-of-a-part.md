# Blocks that a new time zone made recur had the median of their second part

**Found by** a model testing the archive.

**How it showed.** Once a revision dated a mesh's rounds earlier, a sensor dropped its medians of the blocks to come, and made new ones of the later readings alone.

**Cause.** It took any time that went back for rounds that were played again.

**Fix.** If the time goes back while the round's number goes on, it notes in flash the last block that it has read in. The blocks that recur are gaps, with the reason `revised`. Medians of them that were saved before still stand.

**What failed.** Keeping the old medians would need no note, but a sensor's medians must stay in order, and a new zone mostly comes on the first day, when the time goes back before them all.

**Cost.** A few bytes of flash. No message has changed.

**Test.** `test_rounds_that_a_new_time_zone_dates_earlier_leave_no_median_of_a_part` and `test_only_the_blocks_that_recur_are_gaps_once_the_rounds_are_dated_earlier`.
