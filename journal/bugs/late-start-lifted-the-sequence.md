# One fast clock made the webhook's `sequence` go back

**Found by** a model testing the cluster's core.

**How it showed.** Station a's clock was a day ahead, and c started first but met the others last. The next log's numbers were a day lower.

**Cause.** A start's note bears the time of the start, so c's was behind the log when it was saved, and counted as a slow clock. With any slow clock, the
fastest needed no witness.

**Fix.** A clock needs no witness only if it is the only one that is not slow.

Every station works out the numbers from the notes, and the log holds the last that was delivered. A new rule for old notes would have put new events below
that number, so that none was sent. The same would have happened in a rolling upgrade. So a start's note says which rule its release has, and the new
one holds once every station's last note says so. That field, and the old rule beside the new, are the cost.

**Test.** `test_a_start_that_is_saved_late_lifts_no_number_to_one_fast_clock_once_all_have_upgraded`.
