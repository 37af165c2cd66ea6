# A short outage marked a proved failure as disproved

**Found by** a model testing [the one count](../late-alarms.md). No release had it in this form.

**How it showed.** Three hangers had failed alike. An outage listed the first again, and the backlog disproved its whole alarm.

**Cause.** The relapse made the alarm uncertain, and the proved spell had been dropped.

**Fix.** An alarm that was ever proved is never disproved.

**Test.** `test_overruling_a_relapse_does_not_disprove_an_alarm_that_was_proved`.
