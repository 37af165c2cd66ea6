# The upgrade turned medians of 0.5.0 into gaps

**Found by** a model testing the upgrade.

**How it showed.** A feed had forgotten a block, and then got another logger's late records for it. After the upgrade, the first logger's medians of that block were `no_room` gaps for good.

**Cause.** An upgrade, a restore and a new folder all make a book send its rows again. For a sensor whose readings it no longer has, that is a gap with the count of those readings. It loses to this release's median, but beats any of 0.5.0, whose ranks are smaller.

**Fix.** A block keeps the counts with which the book began it. A row that accounts for no further reading goes out with the lowest rank, so it only fills a hole. Converting the old ranks was not built, as they are a sum of readings and temperatures.

**Cost.** A small column for each block.

**Test.** `test_rows_that_are_made_again_of_a_part_of_a_block_displace_no_median_of_0_5_0`.
