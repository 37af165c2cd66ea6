# A backup that the others had rejected started the gateways at its numbers

**Found by** a model testing [the fix for lone backups](lone-backup-judges-nothing.md), which had caused it.

**How it showed.** After a rebuild, a later backup was put in one station's folder, and was ignored as documented. When the gateways restarted, that station
started them. The log skipped to its numbers, and saved 45 rounds that never took place.

**Cause.** A rejected peer does not count as heard, so the station took itself for alone.

**Fix and cost.** A station that has lost data does not conduct alone once a peer has shown a log that does not go with its own. One that reaches the
gateways and no station cannot know, just as a replaced disk cannot.

It keeps the rejection in the record `disks` of its store, until a station accepts it. That is one more field there, and in each beat. A sound backup
that has met only a wrong peer therefore waits too.

**Test.** `test_a_backup_that_the_others_reject_decides_nothing`, and the two after it.

**Attempts that failed.** The first fix kept the rejection in memory. The log still skipped if that station was the first back after a power cut, or if its disk was full.
