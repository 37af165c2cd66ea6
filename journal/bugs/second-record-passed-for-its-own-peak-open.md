# A second record passes for its own peak

**Found by** the feed's seeded trial, in seed 310000386.

**How it showed.** A sensor's second record for a round was beyond a limit, and was first saved as a peak. The log then dropped the verdict that compared it, so only the limits saw it.

**Cause.** That verdict covered no other sensor. A late verdict's digest leaves out its reason, so it equalled the peak's, and the log took it for a repeat. A round's first record is safe, as its digest has no values.

**Still open.** No fix was tried, and the stations of two releases must give a verdict one digest. The trial's check excused such a record for a while, and no longer does.

**Test.** `test_a_lone_second_record_is_judged_though_its_peak_was_saved_first` is expected to fail.
