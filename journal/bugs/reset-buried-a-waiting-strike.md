# A reset buried a strike that waited to be raised

**Found by** a model testing [the one count](../late-alarms.md). No release had it in this form.

**How it showed.** A backlog held two strikes and then sound records. The alarm could be reset before the second, far worse, had paged.

**Cause.** The wait goes by rounds, and the latch by the backlog's instants.

**Fix.** An alarm with a waiting sensor cannot become resettable.

**Test.** `test_an_alarm_cannot_be_reset_while_a_backlogs_second_strike_waits_to_raise_it`.
