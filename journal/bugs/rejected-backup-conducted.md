# A backup that the others had rejected started the gateways at its numbers

**Found by** a model testing [the fix for lone backups](lone-backup-judges-nothing.md), which had caused it.

**How it showed.** After a rebuild, a later backup was put in one station's folder, and was ignored as documented. When the gateways restarted, that station
started them. The log skipped to its numbers, and saved 45 rounds that never took place.

**Cause.** A rejected peer does not count as heard, so the station took itself for alone.

**Fix and cost.** A station that has lost data does not conduct alone once a peer has shown a log that does not go with its own. One that reaches the
gateways and no station cannot know, just as a replaced disk cannot.

**Test.** `test_a_backup_that_the_others_reject_decides_nothing`.

**Still open.** It knows this only in memory. If it and real gateways are the first back after a power cut, the log still skips to its numbers:
`test_nor_does_it_when_it_is_the_first_back_after_a_power_cut`, a known issue. Saving the rejection in its folder is left to try.

**Attempts that failed.** None.
