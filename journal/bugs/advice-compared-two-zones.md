# The status named a `first_round` that skipped records

**Found by** a model testing [the hold on hosts that are started by hand](next-download-skipped-without-up.md), which caused it.

**How it showed.** The zone was revised after one download had ended. On the next, the status named 8 in place of 20, and 12 records were skipped.

**Cause.** It held the old zone's last time against the new zone's first, and so saw an overlap.

**Fix and cost.** Where the two files were dated by other settings, an overlap that their readings deny counts for nothing. Where the specimens share too little to tell, the later of the file's starts in the two zones counts, as in `up`.
For that, a host reads its file once more for each zone that an earlier revision had.

**Test.** The case "follows, in a zone that was corrected" of `test_no_host_starts_where_it_would_skip_or_repeat_records`, and `test_the_advice_skips_no_record_after_a_revised_time_zone`. No attempt failed.

**A later find.** A `start_time` that was one second late made the readings deny a true overlap, and the advice repeated 19 records. The offsets beside it are now tried too.
An overlap that is dated further off [is found by the host](advice-knew-less-than-up.md).
