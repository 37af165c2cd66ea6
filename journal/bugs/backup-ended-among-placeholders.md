# A backup that ended among placeholders stopped the sound pair

**Found by.** A model testing the stations, on the fix that regains lost records.

**How it showed.** With it restored at one station, the others never finished their next start.

**Cause.** They compared its last digest with a placeholder's, which is true only at the end of a run, and took it for another log.

**Fix and cost.** No digest within a run is compared. Such a backup still cannot join, and its folder must be emptied.

**Test.** `test_a_backup_that_ends_among_placeholders_does_not_stop_the_pair`.

**Attempts that failed.** None.
