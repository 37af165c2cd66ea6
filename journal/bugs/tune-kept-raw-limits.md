# `tune` said that no alarm would rise, and its output alarmed on every sensor

**Found by.** A model testing the commands as a user.

**How it showed.** `tune` wrote limits for raw values and advised `calibrate`. After that, a second `tune` kept those limits and said "It
raises no alarm". All 40 sound sensors were beyond them.

**Cause.** It never tried a channel's own limits, and nothing recorded which kind of values a limit had been fitted to.

**Fix.** A limit that `tune` writes has a comment with its kind of values, and is replaced once the channel has another kind. `calibrate`
names any limit that a sound gauge will pass. [`tune` backtests what it writes](../tune-by-backtest.md), limits included.

**Cost.** A limit that 0.4.0 wrote has no such comment. It is kept, and the sensors that it alarms on are named.

**Test.** `test_limits_that_tune_wrote_for_raw_values_do_not_outlast_the_baselines`.

**Attempts that failed.** The comment was at first lost in an inline table, as a model testing the fix found. Such a table now becomes an ordinary one.
