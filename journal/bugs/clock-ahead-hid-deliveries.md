# A clock that had run ahead made receivers drop deliveries after a restore

**Found by** a model reading the project's own stated limits.

**How it showed.** Receivers were told to ignore a `sequence` that is not above the last. After a restore, numbers start from the
clock, which lies below those of a leader whose clock was ahead.

**Cause.** The restored log has lost the highest number, so no station can know it.

**Fix.** Each request has an `Idempotency-Key`, the digest of its body, and receivers are told to go by that. It needs no clock.
One that still goes by `sequence` keeps the fault.

**Test.** `test_keys_tell_deliveries_apart_where_a_clock_ran_ahead_before_a_restore`. Taking the middle of the stations' clocks
was rejected: a slow clock would then do the same harm.
