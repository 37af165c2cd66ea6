# A download in a unit that its channel has given up is played

**Found by.** A model testing the fixes to downloads and baselines.

**How it showed.** A channel was revised from mm/m to microstrain, and the next download stayed in mm/m. A jump of 30 thresholds raised
nothing.

**Cause.** Either the last file's unit or the channel's is accepted, whether or not the channel was revised between them.

**Fix.** A new or grown file is held against its channel's unit. The last file's counts only if the channel has no known unit.

**Cost.** A channel whose `unit` has always been wrong must be corrected before its next download.

**Test.** `test_a_next_download_in_the_unit_that_its_channel_has_given_up_is_refused`.

**Attempts that failed.** None.
