# A revoked token still acted, if its request had begun

**Found by** a model testing the HTTP interface.

**How it showed.** An administrator sent a request's head, was revoked, and sent its body 15 s later. That made a new administrator.

**Cause.** The caller was checked only when the head arrived.

**Fix.** Every route saves inside `saving`, which catches up and checks the caller again. A change of users also checks its caller against the very list that it replaces. See [the design](../http-guards.md).

**Cost.** Every action waits for one exchange with another station, as those of users did already.

**Test.** `test_a_token_that_is_revoked_while_its_body_is_held_back_saves_nothing`, for every route.

**Attempts that failed.** None.
