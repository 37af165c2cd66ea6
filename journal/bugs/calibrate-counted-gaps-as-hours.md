# `calibrate` counted gaps among the hours of its fit

**Found by.** A model testing the commands.

**How it showed.** It said "168.0 hours" of one hour of readings with a week's gap in it.

**Cause.** It counted rounds, with or without readings.

**Fix.** It counts each channel's time as `tune` does, and names the channels if they differ.

**Cost.** One more pass over the readings.

**Test.** `test_a_gap_in_the_readings_does_not_count_among_the_hours_of_the_fit`.

**Attempts that failed.** None.
