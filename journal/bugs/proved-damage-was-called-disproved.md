# Proved damage was called disproved

**Found by** a model testing [the one count](../late-alarms.md). No release had it in this form.

**How it showed.** A backlog disproved an uncertain alarm, and then proved real damage later in the same outage. Nothing paged.

**Cause.** The disproof deleted the whole spell, with the uncertain listings that were still to be proved.

**Fix.** It only takes back that they were told.

**Test.** `test_a_backlog_that_disproves_an_alarm_and_then_proves_later_damage_raises_it_again`.
