# `tune` wrongly said that only limits could raise an alarm

**Found by.** A model testing the commands as a user.

**How it showed.** A channel began after the sound period. `tune` said that no played round had two readings, and a backtest raised an
outlier's alarm there.

**Cause.** One sentence served for a channel without readings and for one without sound readings.

**Fix.** It says only why it suggests no threshold. [`tune` backtests what it writes](../tune-by-backtest.md), which tells what can rise.

**Cost.** None.

**Test.** `test_a_channel_that_begins_after_the_sound_period_is_not_said_to_have_no_readings`.

**Attempts that failed.** None.
