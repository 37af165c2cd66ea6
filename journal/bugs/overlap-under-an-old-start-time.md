# An overlapping download under the last one's `start_time` put the log's time back

**Found by** a model testing [the specimen](same-file-taken-for-new.md). Before that, such a file had records passed over, with a note.

**How it showed.** No record was skipped, but 20 times were saved twice, and no note named `start_time`.

**Cause.** The readings placed the file, and its stale `start_time` dated it.

**Fix and cost.** `up` refuses to start, and names the `start_time` that the shared readings give. So it does for a download that begins earlier, whose rounds would be dated too late.

**Test.** `test_an_overlapping_download_under_the_last_one_s_start_time_is_refused_with_its_own` and `test_a_download_that_begins_earlier_is_not_dated_by_the_last_one_s_start_time`. No attempt failed.

The first refusal named the time of the first record, which is late where elapsed times do not begin at 0. The test has that case too.
