# A file's first records were lost if they had a very long cell

**Found by** a model testing the feed.

**How it showed.** Each line had an ignored waveform of 140 KB. The first nine records of each file were neither judged nor held.

**Cause.** Python's CSV reader gives up on such a cell, so the line had no cells. A line without a number under the header passed for one of units.

**Fix and cost.** Only a blank line does so without cells. A line whose long cell is quoted is held.

**Test.** `test_a_first_record_with_a_very_long_cell_is_judged_or_held`.
