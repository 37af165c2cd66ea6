# A new zero raised an alarm on a sensor that had not moved

**Found by** the promise check.

**How it showed.** A revision put a sensor beside others in alarm, and it was raised as their hider.

**Cause.** Every sensor was taken to have once lain in its channel's only crowd. That is false of one with a new zero, and of a new one.

**Fix and cost.** The census records who is known to have lain there. A sensor that a revision displaces is left out until a round shows it there again.

**Test.** `test_a_new_zero_alone_accuses_no_sensor_that_was_never_listed` in `tests/alarms/test_proof.py`.

**Attempts that failed.** That alone still failed the promise check, with 12 false changes. A raised threshold had joined displaced sensors
to the crowd, which then shrank away from them. So a sensor must now lie further out by as much as the crowd has shrunk
(`test_a_crowd_that_shrinks_away_from_a_sensor_does_not_show_that_it_has_moved`).
