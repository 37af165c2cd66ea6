# In a fed folder, a numbered copy of the temperatures was judged as strain

**Found by** a model that tried to break the feed's redesign.

**How it showed.** `temp-1.csv` gave five late verdicts and a false alarm.

**Cause.** The folder knew another source's copies only by a few kinds of name.

**Fix.** A file that is numbered like a source of the other kind, or named like its link's target, is not read. The status names it for as long as it is there. It has no other known cost, and no attempt failed.

**Test.** `test_a_numbered_copy_of_the_temperatures_in_a_fed_folder_gives_no_readings`.
