# `up` played the same file again after a corrected `time_zone`, if outliers were rare

**Found by** a model testing next downloads.

**How it showed.** A site had no `top`, and an outlier in every fifth record. After 100 rounds its `time_zone` was corrected by an hour.
`up` played the file again, with a note, though 20 exact readings matched and none differed.

**Cause.** A file was known only by the outliers in the log, which had to bear it out in over half of the judged rounds.
[A zone revised before the upgrade](zone-revised-before-upgrade.md) and [a stepped clock](stepped-clock-repeats-a-record.md) had the same root.

**Fix.** Each host reports a *specimen* of its file: its place, its dates, and the values of 16 sensors in the first 16 records, the last 16, and
four for each doubling in between. The leader saves it as a note once a round has been decided on it, so a file that was never played leaves no trace.

- Cells are compared one by one. An empty cell says nothing, and nor does a reading that has not changed.
- A file is the same if it bears out most of the records, and two cells agree for each that differs.
- If its dates and the specimen disagree, the whole file is searched for the specimen. That finds an overlapping download under a corrected zone, or without dates.
- A file whose own times, under the earlier settings, still give the last round its time stays in its place, unless the specimen contradicts it.
- The log's outliers are compared by the same rule where the specimen cannot decide, or there is none. The search for jumps in the log's times is gone.

**Cost.** A note of up to 14 kB for each file that is played, appended ones too. A start reads about 100 records. One on a download with
a new `start_time` reads the whole file once more. The unreleased note `placement-N` is gone.

**What no rule can know.** Elapsed times that share under six records with the last file go by their `start_time` alone. If the log's was too late,
records are passed over. A file that never varies is played again when its `start_time` changes. Both get a note. [A rounded file that is also redated](rounded-and-redated-file.md) can be misplaced.

**Test.** `test_a_corrected_time_zone_plays_no_record_again`, `test_a_healthy_site_plays_each_record_once_through_any_downloads_and_corrections` and
`test_slow_readings_that_carry_on_in_the_next_download_are_no_overlap`.

**Attempts that failed.** Counting only the rounds with outliers [made a new download the old file](edit-replayed-a-cumulative-download.md) on one equal reading.
Comparing exact values alone took a file that was saved with fewer decimals for another, as a model testing the fix found.
Agreement to half a step now counts too: `test_a_file_that_is_saved_again_with_fewer_decimals_is_the_same`.
A digest of each record was not tried: a new marker of no value, a mended gauge or a retired column would change every one.
