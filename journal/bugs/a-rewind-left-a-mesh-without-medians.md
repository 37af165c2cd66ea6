# After a wrong year and a rewind, a mesh kept no medians

**Found by** a model testing the archive.

**How it showed.** One download bore the year 2037. After `--rewind`, every block up to that date was the gap `revised`, so drift was never judged again.
If the wrong download was the first, the next day had neither medians nor gaps.

**Cause.** [The fix for blocks that recur](redated-blocks-had-the-median-of-a-part.md) took a sensor to have read in every block from its first to its latest.
And a sensor remembered the last block that had been read out by cable, so it took all medians of earlier dates to have been read out too.

**Fix and cost.** A sensor records the stretches of blocks in which it has read, and only those recur. It keeps the last 16, in about 16 bytes each, and usually has one.
When it drops medians because the date has gone back, it forgets that those were read out.

**What is left.** A gateway also remembers the last block that it has had. If the first note after such a rewind is lost on the air, it does not order that day's medians again. This was read from the code, and not run.

**Tests.** `test_blocks_that_a_wrong_date_has_leapt_over_get_their_medians_once_it_is_corrected`, `test_rounds_that_are_played_again_around_an_earlier_dating_leave_the_same_gaps` and `test_medians_of_earlier_dates_are_read_out_though_later_ones_have_been`.
