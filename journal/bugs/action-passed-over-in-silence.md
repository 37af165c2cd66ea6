# A confirmed action on an alarm that other delays move was not shown

**Found by** a model reading the project's own stated limits.

**How it showed.** The first version's logs hold no delays. If `[alarms]` had been edited before the upgrade, alarms rose in other
rounds, and actions on the old ids vanished.

**Cause.** The index skipped an id that it did not have.

**Fix.** The action goes to that sensor's alarm if it is the same episode, and otherwise is an event that says it had no effect.
In such a log the later events' numbers move up. The report leaves the second kind out.

**Test.** `test_an_action_on_an_alarm_that_other_delays_move_or_remove_is_still_shown`. No attempt failed.
