# A download in a unit that its channel has given up is played (open)

**Found by.** A model testing the fixes to downloads and baselines.

**How it showed.** A channel was revised from mm/m to microstrain, and the next download stayed in mm/m. A jump of 30 thresholds raised
nothing.

**Cause.** Either the last file's unit or the channel's is accepted, whether or not the channel was revised between them.

**Fix.** None yet.

**Cost.** None.

**Test.** `test_a_next_download_in_the_unit_that_its_channel_has_given_up_is_refused` is expected to fail.

**Attempts that failed.** None has been made.
