# A backup that ended among placeholders stopped the sound pair, and could not join it

**Found by.** Models testing the stations, on the fix that regains lost records.

**How it showed.** With it restored at one station, the others never finished their next start. Once that was mended, the restored
station never caught up, and said that the others had saved other rounds. The cluster then had no spare.

**Cause.** Only the last placeholder of a run has its record's true digest. The others compared the backup's last digest with a
placeholder's, and the next placeholder did not follow from the backup's end. Notes had the same fault.

**Fix and cost.** No digest within a run is compared. A backup that ends within one, and is the same log up to it, takes the
placeholders before it copies more. Its part of the run cannot be checked against the log, so that is kept in `damaged` and not served.

**Test.** `test_a_backup_that_ends_among_placeholders_does_not_stop_the_pair`, `test_a_backup_that_ends_among_placeholders_catches_up`.

**Attempts that failed.** Taking the placeholders only once copying had stuck. With notes lost, the rounds had by then run on past
the next note's place.
