# A file that is both rounded and redated can be misplaced

**Found by** a model reading [the rule for rounded files](same-file-taken-for-new.md).

**How it shows.** A file is saved again with fewer decimals, and its `time_zone` or `start_time` is corrected before the same start.
`up` can then play records again, if the file is a download that overlaps the last, or if its readings vary by less than a step.

**Cause.** The search for an overlap takes only exact values. And readings that stay within a step are no evidence once they are rounded.

**Attempts.** None yet. A search to half a step might cure the first case, but risks false overlaps in slow readings.
In the second, nothing is left to know the file by.

**Test.** `test_an_overlapping_download_with_fewer_decimals_and_a_corrected_zone_plays_each_record_once` and
`test_a_redated_file_that_was_rounded_and_varied_by_less_than_a_step_plays_each_record_once`, both marked `known_issue`.
