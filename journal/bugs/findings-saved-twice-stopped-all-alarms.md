# Findings that were saved twice stopped every station's alarms

**Found by.** The trial of many tellings.

**How it showed.** After a fed backlog, every index failed for good with `UNIQUE constraint failed: events.number`, also after a rebuild.

**Cause.** If over a batch of notes followed its own findings, the index had filed them but not yet struck them from those that it owed. It saved them again, as the next ones.

**Fix.** It owes nothing unless its own findings go on from the log's, by their count and checksum. A note that 0.5.0 saved so is read without its repeated part, and one that ends before it begins is passed over.

**Cost.** Each station works out its alarms again once, at the upgrade.

**Test.** `test_findings_that_a_long_stretch_of_notes_follows_are_not_saved_again` and `test_a_log_in_which_0_5_0_saved_findings_twice_goes_on`.

**Attempts that failed.** None.
