# `up` plays one record again after the logger's clock has stepped (open)

**Found by** a model testing next downloads.

**How it shows.** A site has no `top`, and few outliers. Ten records on :00 and :30 are played, and 40 on :01 and :31 are appended.
The log gets 51 rounds for 50 records. The extra one is `refused`, and is dated 1 s after the one before.

**Cause.** The rounds' grid follows most of the records, so the last one that was played now seems 1 s later than the log.
The file goes by its dates, as [the log holds too few readings](same-file-taken-for-new-open.md) to know it by.

**Test.** `test_appended_records_of_a_clock_that_stepped_by_a_second_play_none_again`, in `tests/launch/test_placing.py`, is expected to fail
where outliers are rare.

**Attempts that failed.** A record less than half an interval after the log's last round was taken for that round's. This passed the test.
But a download with a record every 10 minutes, which began 30 s after the log, lost its first:
`test_a_slower_download_that_follows_within_half_its_interval_is_played_whole`. Half of the shorter of the two intervals was not tried,
as `place` is not told the log's, and rounds of 0.2.0 have none.

**The fix left to try.** Save a digest of the records that were played, and know the file by that.
