# The report listed an alarm that lay outside its period

**Found by** a model testing the fix that has the report's events go by their rounds. That fix brought it.

**How it showed.** A log was played fast and then went on in real time, so one period held its first rounds and its last. The report listed an alarm
that had come and gone between them.

**Cause.** Every event from the period's first round to its last counted.

**Fix and cost.** An alarm counts only if one of the period's own rounds lies within its life. That costs nothing.

**Test.** `test_an_alarm_that_came_and_went_between_two_stretches_of_the_period_is_not_in_it`. No attempt failed.
