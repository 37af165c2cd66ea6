# `before` was from after the damage

**Found by** a model using the dashboard.

**How it showed.** A hanger failed during a convoy, which hid it. Its alarm showed 31.9 before and 34.7 when raised, which reads as a
false alarm.

**Cause.** The last unlisted value was kept.

**Fix.** The value from before a leap is kept for 120 rounds, and one that is near the raising value is not shown.

**Cost.** A false alarm, and slow creep, now show no `before`.

**Test.** `test_damage_that_a_load_hid_at_first_is_not_shown_as_the_value_from_before`.
