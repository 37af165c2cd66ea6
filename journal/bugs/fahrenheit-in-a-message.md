# A message's `temperature_F` was read as Celsius

**Found by** a model that fed the forms of public loggers.

**How it showed.** A sound gauge alarmed.

**Cause.** The key lost its unit before the unit was checked.

**Fix.** The unit is kept, and such a temperature is held.

**Cost.** None is known.

**Test.** `test_only_a_message_s_own_temperature_in_celsius_counts`.

**Attempts that failed.** None.
