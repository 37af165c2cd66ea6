# A zone that was set for autumn's repeated hour skipped records

**Found by** a model testing next downloads.

**How it showed.** Local times were played as UTC, until a download held the repeated hour and was refused. With `time_zone` set as the refusal advises,
`up` skipped two hours in Berlin, and repeated an overlap in New York.

**Cause.** The old zone could not read the new file, so the folder's dates stood in for its own. The file then did not seem to be dated anew.

**Fix and cost.** If only the zone keeps earlier settings from reading a file, its first record's clock time is taken in that zone. Of 1,161 random cases of this kind,
122 skip records under `up` where 300 did, and none is worse than before.

**Still open.** In 74 of the 122 a clock had dated the log. Of the rest, some have [readings that tell little](rounded-and-redated-file.md), and most begin within
the repeated hour. The old zone can then read the file, but puts the hour's second pass first, before the log's end. No fix was tried for that.

**A regression, open.** A model testing the fix found two cases that db56c4d gets right. The last download was truly in UTC, and the one with the repeated hour is in local time.
In Berlin, an overlap of one record is played twice. In New York, on a log of 0.2.0, 24 records are skipped if both downloads begin at the same written time.
The old zone now dates a file that was never in it. No fix was tried, as there was no time left to test one. The first fix stays, as its bug is far likelier.

**Tests.** `test_a_zone_that_autumn_s_repeated_hour_calls_for_plays_each_record_once`.
`test_a_zone_that_comes_with_a_download_from_within_the_repeated_hour_skips_no_record` and
`test_a_logger_that_goes_from_utc_to_local_time_in_autumn_has_each_record_played_once` are marked `known_issue`.

**Closed** by [bookmarks](../bookmarks.md). Such a file is now asked about, and `tests/sim/host/test_joining.py` has the case.
