# A lagging station let a request without a token add an administrator

**Found by** a model testing the HTTP interface.

**How it showed.** On loopback, the first user was confirmed at the leader while the spare's links stalled for a moment. The spare then took a request without a token.

**Cause.** Only a user's token made a station catch up before it looked at the list.

**Fix.** `saving` catches up for every caller.

**Cost.** As for [a revoked token](revoked-token-still-acted.md).

**Test.** `test_a_lagging_station_saves_nothing_without_a_token_once_another_has_a_user`, for every route.

**Attempts that failed.** None.
