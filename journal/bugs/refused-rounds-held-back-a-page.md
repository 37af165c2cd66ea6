# Refused rounds held back a due page

**Found by** a model following up suspected faults.

**How it showed.** Eleven sensors passed `high`, the loggers died, and nothing paged in 27 refused rounds.

**Cause.** A refused round skipped the latched alarms, and so never ended a wait.

**Fix.** It goes through the same rules, and covers nobody.

**Test.** `test_waiting_sensors_raise_their_alarm_again_while_rounds_are_refused`.
