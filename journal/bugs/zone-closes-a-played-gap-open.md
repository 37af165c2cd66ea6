# A zone that closes a gap which the log has passed skips records (open)

**Found by** a model testing next downloads.

**How it shows.** A file of local times runs over the start of summer time, with no zone or a fixed one. The log passes that hour's gap. `time_zone` is then set to the
true zone, and `up` skips an hour's records, though it says that it goes on where it stopped.

**Cause.** The file keeps its first round, but the records after the gap now lie an hour's rounds earlier. `oddspan revise` refuses such a change; a start does not.

**Test.** `test_nor_does_one_skip_records_if_the_log_has_passed_that_gap`, in `tests/launch/test_placing.py`, is expected to fail.

**Attempts that failed.** None was made. Where the two readings of one file differ in length, the last played record could be looked up under the old settings, and searched for under the new.
