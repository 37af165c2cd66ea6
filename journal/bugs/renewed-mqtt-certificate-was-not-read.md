# A renewed client certificate was not used

**Found by** a model reviewing the code.

**How it showed.** After the old one's expiry, the feed could not connect again until its restart.

**Cause.** The certificate was read once.

**Fix.** Each attempt reads it.

**Cost.** None is known.

**Test.** `test_a_renewed_certificate_is_taken_up_without_a_restart`.

**Attempts that failed.** None.
