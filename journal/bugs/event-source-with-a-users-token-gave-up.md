# An `EventSource` with a user's token gave up on a station that was catching up

**Found by** a model testing the HTTP interface.

**How it showed.** It got 503, which a browser never retries.

**Cause.** The guard answered before the stream's route could, as it did not know the token yet.

**Fix.** The guard gives such a request the same short stream that the route would.

**Cost.** None.

**Test.** `test_a_backup_that_has_not_caught_up_takes_no_users_token_and_keeps_an_event_source_asking`.

**Attempts that failed.** None.
