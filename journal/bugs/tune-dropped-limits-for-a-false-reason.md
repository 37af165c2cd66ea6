# `tune` gave a false reason for dropping limits

**Found by.** A model testing the clients.

**How it showed.** After a second `calibrate`, it said of limits for compensated values that "they were not for compensated values".

**Cause.** The sentence dated from when only another kind of values outdated a limit.

**Fix.** It now names the baselines, and the comment that it goes by. An edited limit is replaced too, unless that comment is deleted.

**Cost.** None.

**Test.** `test_limits_that_a_second_calibration_outdates_are_dropped_for_their_baselines`.

**Attempts that failed.** None.
