# `up` played one record again after the logger's clock had stepped

**Found by** a model testing next downloads.

**How it showed.** A site had no `top`, and few outliers. Ten records on :00 and :30 were played, and 40 on :01 and :31 were appended.
The log got 51 rounds for 50 records. The extra one was `refused`, and was dated 1 s after the one before.

**Cause.** The rounds' grid follows most of the records, so the last one that was played now seemed 1 s later than the log.
The file went by its dates, as the log held too few readings to know it by.

**Fix and cost.** The file is [known by its specimen](same-file-taken-for-new.md).

**Test.** `test_appended_records_of_a_clock_that_stepped_by_a_second_play_none_again`.

**Attempts that failed.** A record less than half an interval after the log's last round was taken for that round's.
But a download with a record every 10 minutes, which began 30 s after the log, lost its first:
`test_a_slower_download_that_follows_within_half_its_interval_is_played_whole`.
