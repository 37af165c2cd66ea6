# A test of the budget for large bodies raced with its own probe

**Found by.** A run of the tests under load.

**How it showed.** On a busy machine it once waited in vain for a 503.

**Cause.** By the code, its probe could hold a part of the budget just as the clients arrived that were to fill it. Those were then refused,
and the budget never filled. The station was right.

**Fix.** The test waits until two of its four clients have been refused, and then demands the 503 at once.

**Cost.** None.

**Test.** `test_large_bodies_share_a_budget_that_an_acknowledgement_does_not_need`.

**Attempts that failed.** None.
