# An old page raised an alarm anew after its reset

**Found by** a model reading the code.

**How it showed.** A station that came back told the log of a page. The same damage had been raised under another id, and reset.

**Cause.** A page was matched only with active alarms.

**Fix.** It is also merged with one of the last 1,024 that ended after its round.

**Test.** `test_an_old_page_of_damage_whose_alarm_has_been_reset_raises_none`.
