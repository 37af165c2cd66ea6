# A zone that closed a gap which the log had passed skipped records

**Found by** a model testing next downloads.

**How it showed.** A file of local times ran over the start of summer time, with no zone or a fixed one. The log passed that hour's gap. `time_zone` was then set to the
true zone, and `up` skipped an hour's records, though it said that it went on where it stopped.

**Cause.** The file kept its first round, but the records after the gap now lay an hour's rounds earlier. `oddspan revise` refuses such a change; a start does not.

**Fix and cost.** If the file begins as the last one did, `up` goes on after the last round's time on the logger's own clock. There is no cost.

The first rule missed [a zone that moves only the summer](zone-moved-only-the-summer.md).

**Tests.** `test_nor_does_one_skip_records_if_the_log_has_passed_that_gap` and `test_a_zone_that_closes_or_opens_the_gap_of_summer_time_plays_each_record_once`. No attempt failed.
