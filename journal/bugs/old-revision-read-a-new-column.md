# An upgraded log judged nothing

**Found by** a model testing the operator's tools.

**How it showed.** A site of 0.3.0 had a column `per_kelvin`, which that release passed over. It was renamed for the upgrade, as
the changelog said. Every later round covered 0 of 30 sensors, so a new crack raised no alarm, and the old raw values were
exported as `compensated`.

**Cause.** A log keeps its tables as text, and the copy in revision 0 still had the column. It was read by the new rules, so every
sensor awaited a temperature. Nothing recorded by which rules a revision had been read.

**Fix.** Each revision now saves the number of its rules. For those that lack it, the log shows the release: since 0.4.0 every
station saves a note with its name before anything else. In a revision from before the first such note, the column gets a heading
that is not read. This happens as the note is read, so the log is unchanged.

A flag beside the unchanged table was considered. But the revision's digest would have stayed the same, so a host with the old
table in its folder would have gone on subtracting baselines. With another digest it fetches the revision again.

**Cost.** A site that kept the column through the upgrade to 0.4.0, and added temperatures, is raw again until its folder is saved as a
revision. `up` does that by itself, and the status of other clusters asks for it.

**Other saved files.** The settings, rosters, positions, links and homes of a table site and of a generated bridge were compared
as 5b05740, 91df9bd and 36f3acb1 read them, with a column for each word that later releases came to know, and a channel named
`relay`. They were equal. New settings are refused by old releases, so no old revision holds one, and no default has changed.

**Test.** `tests/upgrade/test_saved_slopes.py`. Real clusters also carried on rightly from 0.3.0 with the column renamed, with it kept,
by way of a blind 0.4.0, and from a 0.4.0 with true slopes.
