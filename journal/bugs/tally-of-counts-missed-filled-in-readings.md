# A tally of counts missed filled-in readings

**Found by.** A model testing the fixes to downloads and baselines.

**How it showed.** A reading that a download filled in was passed over unasked if its record had lost another reading, if it lay before a
change of the roster or the grid, or if its sensor had been added amid the last file.

**Cause.** Hosts kept only how many readings each record had. Those numbers mean nothing under another roster or grid, so they were dropped.

**Fix.** Hosts keep a bit for each sensor and record, with each file's own names and grid. A sensor counts from the time at which it was
added.

**Cost.** A host's folder grows by a bit a reading before compression, and by the roster's names for each file. A new or grown file takes
one more pass over its overlap.

**Test.** `test_a_filled_in_reading_is_asked_about_though_its_record_has_lost_another`, and the tests after it.

**Attempts that failed.** None.
