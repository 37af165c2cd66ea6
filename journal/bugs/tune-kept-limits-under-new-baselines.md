# `tune` kept its own limits after a calibration

**Found by.** A model testing the commands as a user.

**How it showed.** With small factory zeros, values near 600 counted as zeroed. After `calibrate`, `tune` kept its `low = 585`, and every sensor alarmed.

**Cause.** [A limit's comment](tune-kept-raw-limits.md) recorded only the kind of values.

**Fix.** It also has a checksum of the channel's baselines. Once that differs, the limit is replaced, provided that the readings suffice for a new one.

**Test.** `test_tuned_limits_do_not_outlast_baselines_of_the_same_kind`.
