# A limit outside `range` could never alarm, and nothing said so

**Found by.** A model testing the commands as a user.

**How it showed.** With `range = [-2000, 2000]` and only `high_high = 2500`, readings of 3000 raised no alarm and `check` was silent. `tune`
suggested such limits itself.

**Cause.** Any limit counted as a way to alarm, though a value outside the range is no reading.

**Fix.** A limit counts only if some sensor can pass it, given the range and the baselines. The others are named wherever a channel that
cannot alarm is, and `tune` suggests none.

**Cost.** A served revision has one more field, `dead_limits`.

**Test.** `test_a_limit_that_lies_outside_the_range_cannot_alarm` and `test_no_limit_is_suggested_that_lies_outside_the_range`.

**Attempts that failed.** None. Refusing such a site was rejected, as a saved revision with such a limit must still open.
