# A round that was taken back stayed out of a sensor's values

**Found by** models testing the clients and the operator's tools.

**How it showed.** A round was given up, and later taken back from a backup. One station's `/api/sensor/values` still lacked it.

**Cause.** `values.sqlite` knows its log by digests, which a placeholder keeps. Only the other cache was deleted when records changed under their digests.

**Fix.** Both are deleted.

**Cost.** The values are filed again.

**Test.** `test_no_cache_outlasts_records_that_have_changed_under_their_digests`.

**Attempts that failed.** None.
