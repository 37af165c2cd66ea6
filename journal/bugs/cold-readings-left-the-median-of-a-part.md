# Readings without their temperature left the median of a part

**Found by** a model testing the archive.

**How it showed.** A feed had forgotten a block in which a gauge's thermometer was dead. More of its readings came late than had come first, and their median stood.

**Cause.** The feed counts a forgotten block's readings by what verdicts have covered, and no verdict covers such a reading.

**Fix.** It also notes which readings lacked their temperature, and counts both.

**Cost.** A small row for each round that has such a reading.

**The second fix.** A new spool cannot learn these from the log. So if a block has a round that it knows only from there, a gauge that needs a temperature and was not covered in that round gives a gap.
Counting such a round as a reading would have overstated a slow gauge's count, and suppressed its median. A round of which another logger's record is read again still hides the loss.

**Test.** `test_late_records_for_a_forgotten_block_make_a_gap_though_the_thermometer_is_dead` and `test_a_gauge_without_its_thermometer_has_a_gap_only_if_its_first_readings_are_lost`.
