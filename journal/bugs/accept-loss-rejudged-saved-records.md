# `--accept-loss` had the feed judge saved records again

**Found by** a model testing restores.

**How it showed.** Thousands of late verdicts came under a newer zero, and a false alarm latched.

**Cause.** The log's end was taken from a station that was still copying.

**Fix.** The feed [reads from the leader](../feed-accounting.md) what the log covers.

**Cost.** The feed judges nothing while it reads. The protocol's version rose to 2.

**Test.** `test_a_loss_that_cost_no_verdict_has_none_judged_again`.

**Attempts that failed.** None.
