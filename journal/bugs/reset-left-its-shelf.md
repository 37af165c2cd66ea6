# A reset left its alarm's shelf in force

**Found by** a model using the dashboard.

**How it showed.** New damage four hours later was shelved as it rose.

**Cause.** An outlier's shelf belonged to its sensor, and outlived the alarm.

**Fix.** A reset ends it, with an `unshelved` event.

**Test.** `test_a_reset_ends_its_alarms_shelf_so_that_new_damage_pages`.
