# A first file's unit was not held against its channel's

**Found by.** A model testing the fixes to downloads and baselines.

**How it showed.** A file in mm/m was played in a channel of µm/m, so damage was a thousand times too small to list.

**Cause.** Only a next download's unit was checked.

**Fix.** `check`, a new log and the first placing apply the same rule. An `N` beside an `S` in one channel is a place, and a bare degree
fits either scale of temperature.

**Cost.** A site whose labels contradict its channel must correct one, or list the label in `ignore_units`. A log that has placed such a
file goes on with it, with a note.

**Test.** `test_a_first_file_in_another_unit_than_its_channel_is_refused`.

**Attempts that failed.** None.
