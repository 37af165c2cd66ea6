# Behind a feed of 6,000 sensors, no alarm had its value from before

**Found by** a model testing under load.

**How it showed.** All twelve alarms had `before: null`.

**Cause.** Only 2,000 values were kept, and the others pushed out a listed sensor's.

**Fix.** As many are kept as a verdict has, and at least 20,000.

**Cost.** A day's checkpoint holds a value for each sensor.

**Test.** `test_among_thousands_of_saved_values_each_alarm_has_its_value_from_before`.
