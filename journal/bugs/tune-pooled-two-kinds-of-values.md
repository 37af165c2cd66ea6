# `tune` fitted limits for zeroed values to raw ones

**Found by.** A model testing the commands as a user.

**How it showed.** A folder in `revisions/` only retired a sensor, so its table had none of the zeros that `calibrate` then wrote. `tune` gave
`high = 680` to values within 2.5 of 0, and called six sound gauges odd.

**Cause.** It pooled the rounds of all revisions, whatever their values meant.

**Fix.** It leaves out a revision that gives the channel another unit, or most of its sensors other baselines, and says so. Its backtest
still covers those rounds. `calibrate` names each revision whose table holds in place of its own.

**Cost.** After a revision that calibrates a whole channel anew, only the earlier rounds count, however little the baselines moved.

**Test.** `test_rounds_under_other_baselines_do_not_widen_the_limits`.
