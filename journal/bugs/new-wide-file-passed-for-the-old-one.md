# A new wide file was taken for the old one

**Found by** a model testing the feed.

**How it showed.** A logger of 300 gauges, whose last 150 were dead, lost the first records of each new file without a warning.

**Cause.** A cursor knew its file by the first 1,024 bytes and the 1,024 before it. Neither held a time.

**Fix.** The bytes before the cursor reach back further than the file's longest line.

**Cost.** One more line is hashed at each look at a changed file.

**Test.** `test_a_wide_file_is_not_taken_for_the_one_before_though_both_its_ends_are_alike`.
