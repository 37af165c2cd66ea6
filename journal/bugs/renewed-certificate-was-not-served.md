# A renewed HTTPS certificate was not served

**Found by.** A model reading the code.

**How it showed.** A station went on with the old one until it was restarted.

**Cause.** It was read once.

**Fix.** It is read every 10 s. One that cannot be used is logged, and the earlier one stays.

**Test.** `test_a_renewed_certificate_is_served_without_a_restart_and_half_of_one_is_not`.
