# The neighbours of pins kept alarms from clearing

**Found by** a model testing the alarms.

**How it showed.** With 25 pins and five cracks, a sixth alarm never got its value.

**Cause.** The pins' neighbours came before alarms that cannot clear without a value.

**Fix and cost.** Those alarms now come straight after the pins, and press for a new list once they lack nothing else.
If pins fill the whole list, the alarm says so.

**Test.** `test_the_neighbours_of_pins_do_not_keep_an_alarm_from_its_value` in `tests/alarms/test_proof.py`.

**Attempts that failed.** None.
