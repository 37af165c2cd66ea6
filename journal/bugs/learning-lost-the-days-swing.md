# Learning from a slow logger lost the day's swing of temperature

**Found by.** A model testing the commands as a user.

**How it showed.** A week of two-hourly records from 5 to 15 °C gave 7.5 to 12.5 °C, a false warning, and a slope that was 2% off.

**Cause.** Each median took at least 15 rounds, here 30 hours.

**Fix.** A period begins with a median for each round. As before, they thin out and lengthen whenever their room is full.

**Cost.** A period's first 168 rounds cost each learner 59 µs of CPU a round, where they cost 11. Later ones cost as before.

**Test.** `test_a_week_of_two_hourly_records_keeps_the_days_swing`.

**Attempts that failed.** None.
