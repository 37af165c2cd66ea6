# A file that was exported again in local time was played again

**Found by** a model testing [the rule for rounded files](rounded-and-redated-file.md), which caused it. No release had it.

**How it showed.** A file in UTC came again in local time, with its clock mended by 5 minutes and `time_zone` set. The log was shorter than the offset. `up` played every record again.

**Cause.** In the old zone the file began after the log, and that outweighed both its dates in the new zone and its equal readings.

**Fix and cost.** It no longer outweighs both together. So a next download is passed over, as in db56c4d, if it comes with such a zone and no known reading differs.
That befalls one of 5,200 random cases, a sine wave after a log without a specimen.

**Test.** `test_a_file_that_is_exported_again_in_local_time_by_a_mended_clock_plays_no_record_again`.

**Attempts that failed.** Going by the new zone's dates though some readings differ skipped one more periodic download.
