# `tune` gave a false reason for dropping limits

**Found by.** A model testing the clients.

**How it showed.** After a second `calibrate`, it said of limits for compensated values that "they were not for compensated values".

**Cause.** The sentence dated from when only another kind of values outdated a limit.

**Fix.** It now names the baselines, and the comment that it goes by. An edited limit is replaced too, unless that comment is deleted.

**Cost.** None.

**Test.** `test_limits_that_a_second_calibration_outdates_are_dropped_for_their_baselines`.

**Still open.** A limit that an engineer has tightened is thus widened again. No fix was tried. The comment could hold the value that `tune` wrote, which would show an edit.
`test_a_limit_that_was_edited_by_hand_is_kept_though_it_has_tune_s_comment` is expected to fail.

**Attempts that failed.** None.
