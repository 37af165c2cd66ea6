# A message's `temp_cpu` took the place of its `temperature`

**Found by** a model that fed the forms of public loggers.

**How it showed.** A sound gauge alarmed.

**Cause.** The first key that began with `temp` counted.

**Fix.** Only the bare word counts, with or without a unit. A long file prefers such a column too.

**Cost.** A message's other keys, such as `temp_gauge`, no longer give the temperature.

**Test.** `test_only_a_message_s_own_temperature_in_celsius_counts`.

**Attempts that failed.** None.
