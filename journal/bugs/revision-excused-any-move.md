# Any revision excused any move

**Found by** a model testing the alarms.

**How it showed.** A hanger snapped while it was unreached, and its alarm cleared because another sensor had a new zero.
Renaming a channel ended hidden alarms, and the last revision was named whatever it changed.

**Cause.** Every change in the channel did away with the home.

**Fix and cost.** Only the sensor's own zero or channel does. A higher threshold or a lower k excuses a sensor that has
not moved. A renamed channel is the same channel, and a later, weaker cause does not replace an earlier one.

**Test.** `test_a_revision_does_not_excuse_a_hanger_that_snaps_while_it_is_unreached` and
`test_the_revision_that_ended_an_alarm_is_named_and_none_is_for_a_recovery` in `tests/alarms/test_proof.py`.

**Attempts that failed.** None.
