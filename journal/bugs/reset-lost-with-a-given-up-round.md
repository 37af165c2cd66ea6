# A reset was passed over once a round had been given up

**Found by** a model reading the alarms' code.

**How it showed.** Without one round of its delay, an alarm rose a round later, under another id. A confirmed reset of it then made no event, and the alarm stood again.

**Cause.** Other actions go to their sensor's alarm under its new id. A reset was first checked against the hidden alarms by the old one.

**Fix and cost.** Both look the name up in the same way. It costs nothing.

**Test.** `test_a_reset_finds_its_alarm_under_another_id`.

**Attempts that failed.** None.
