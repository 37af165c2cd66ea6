# A failed write of a peer's revisions was never tried again

**Found by** a model testing the stations.

**How it showed.** A gateway could not write to its folder as a revision came. Long after that was mended, it restarted without the revision.

**Cause.** It wrote the file only when its revisions changed.

**Fix and cost.** It tries again every 5 s while it hears a station, and logs the trouble once. There is no other cost.

**Test.** `test_a_failed_write_is_tried_again_and_logged_once`. No attempt failed.
