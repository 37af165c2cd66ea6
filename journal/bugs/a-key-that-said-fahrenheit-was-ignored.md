# A key that said Fahrenheit was ignored

**Found by** a model testing the feed.

**How it showed.** An undeclared message had `"temperature_unit": "F"`. Its 68 °F was taken as °C, and a sound gauge raised an alarm.

**Cause.** Any further key that began with `temp` was proposed as another thermometer, and ignored.

**Fix.** It is not if its name or its cell looks like a unit, a flag or a word. The record is held.

**Test.** `test_a_key_that_tells_of_the_temperature_is_not_taken_for_another_thermometer`.
