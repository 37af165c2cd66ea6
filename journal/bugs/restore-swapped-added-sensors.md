# After a restore, the feed gave one sensor's readings to another

**Found by** a model testing restores.

**How it showed.** A sound hanger was saved with a slack one's value, and alarmed.

**Cause.** The spool kept records by sensor number, and the revision that was saved again numbered two sensors the other way round.

**Fix.** The spool has a column for each name.

**Cost.** None is known.

**Test.** `test_a_restore_that_numbers_added_sensors_anew_gives_each_its_own_readings`.

**Attempts that failed.** None.
