# Open: a restore pages past absences that works had excused

**Found by** a model testing the alarms.

**How it shows.** A gauge was off under works after the backup, and came back. After the restore, the feed judged those rounds again, and `no_reading` paged.

**Cause.** A restore ends older works, because their early end may be lost. They end at the backup's time.

**Left to try.** End them once the lost rounds are judged again. No station knows when that is, and waiting too long would hide a real absence.

**Test.** `test_a_lost_absence_that_works_excused_does_not_rise_when_it_is_judged_again` is expected to fail.
