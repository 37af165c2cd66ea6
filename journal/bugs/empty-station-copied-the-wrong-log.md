# An empty station copied whichever of two logs it heard of first

**Found by.** A model fixing recovery.

**How it showed.** Beside one station on another log, it could copy that one. The right log then looked like the odd one
out, and the message did not say which was which.

**Cause.** It took the identity in the first beat.

**Fix.** It waits until it has heard all the others, or for 3 s, and copies nothing while they differ. `reason` gives
each log's id, date and rounds.

**Test.** `test_a_station_on_another_log_is_named_and_mixes_nothing_in`.
