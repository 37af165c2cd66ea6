# `up` plays the same file again after a corrected `time_zone`, if outliers are rare (open)

**Found by** a model testing next downloads.

**How it shows.** A site has no `top`, and an outlier in every fifth record. After 100 rounds its `time_zone` is corrected by an hour.
`up` plays the file again, with a note, though 20 exact readings match and none differs. With an outlier in every record it goes on rightly.

**Cause.** `launch/placing.py` knows a file only by the outliers in the log. They must bear it out in over half of the judged rounds,
however long the log is. [A zone revised before the upgrade](zone-revised-before-upgrade-open.md) and
[a stepped clock](stepped-clock-repeats-a-record-open.md) have the same root.

**Test.** `test_a_corrected_time_zone_plays_no_record_again`, in `tests/launch/test_placing.py`, is expected to fail where outliers are rare.

**Attempts that failed.** Counting only the rounds with outliers gets this case right. But then
[one equal reading made a new download the old file](edit-replayed-a-cumulative-download.md), and its first records were skipped.
Every change to this guess has caused a new bug, so it was not adjusted again.

**The fix left to try.** Save in the log a digest of the records that were played, and know a file by that. It must cover all their readings and not their times,
unlike the [earlier digest](download-taken-for-mended-file.md) of the first record. Rounds of 0.2.0 have none, so they need a rule of their own.
