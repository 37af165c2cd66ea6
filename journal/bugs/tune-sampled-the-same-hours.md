# `tune` sampled the same minutes of every hour

**Found by.** A model testing the commands as a user.

**How it showed.** A hanger jumped at 08:00 on each of 14 days, and `tune` said that its suggestion raised no alarm.

**Cause.** It played at most 20,160 rounds, in evenly spaced stretches, and then spoke of the whole record.

**Fix.** It chooses from all rounds that fit in memory. A sample's stretches lie at uneven distances. [`tune` backtests what it
writes](../tune-by-backtest.md), over the whole record.

**Cost.** See that page.

**Test.** `test_a_sample_keeps_step_with_no_timetable` and `test_every_alarm_that_it_names_or_denies_is_that_of_a_backtest`.

**Attempts that failed.** None.
