# A marked alarm opened already ticked

**Found by.** A model testing the clients.

**How it showed.** The only resettable alarm was of a hanger that was still broken. The review opened with its box ticked, so Enter reset
it.

**Cause.** A list of one was chosen without regard to its mark.

**Fix.** Only unmarked alarms are ever chosen for the operator.

**Cost.** One more click to reset a marked alarm from its row.

**Test.** `test_a_marked_alarm_is_not_ticked_though_it_is_the_only_one`.

**Attempts that failed.** None.
