# A second record that was no reading gave a verdict

**Found by** the feed's trials.

**How it showed.** After a restore, a late verdict only repeated what the log had.

**Cause.** A second record had been read under a revision that was then lost. The one that judged it again had a narrower `range`.

**Fix.** Second records give a verdict only if one of them is a reading.

**Cost.** None.

**Test.** Seed 3300297 of `test_each_reading_goes_by_one_revision_amid_new_rosters_ranges_and_channels`.
