# A restore pages past absences that works had excused

**Found by** a model testing the alarms.

**How it shows.** A gauge was off under works after the backup, and came back. After the restore, the feed judged those rounds again, and `no_reading` paged.

**Cause.** A restore ends older works, because their early end may be lost. They end at the backup's time.

**Why it stayed for a release.** Suppose that the works were ended early just after the backup, and that the gauge then dropped out while the stations were down. Nobody has been paged for that absence, so it must rise.
The backup and the feed's records are the very same as when the works went on. A station must therefore page in both cases or in neither, and a page too many is the lesser harm.

**Fixed** by [the stations' clock](../site-clock.md).
