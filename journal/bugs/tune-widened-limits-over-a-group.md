# `tune` widened a limit over members that had failed together

**Found by.** A model testing the commands.

**How it showed.** Six of 20 hangers fell by 150 on the last of three days. `tune` suggested `low = -340` in place of -50, so nothing alarmed.

**Cause.** The limits left out only the sensors that stand apart by their distances. More than k that move together have small ones.

**Fix.** A limit also leaves out the sensors that began among the others, and have since stayed well beyond the reach of those that did not move. The
backtest then names them. A group that swings out and back each day still counts as healthy. On five built-in bridges no further sensor was left out.

**Cost.** Without a sound period, a healthy group that moves far, once, at the record's end is taken for damaged.

**Test.** `test_members_that_fail_together_do_not_widen_the_limits`.

**Attempts that failed.** None.
