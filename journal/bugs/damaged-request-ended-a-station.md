# One damaged request ended a station

**Found by** a model testing the HTTP interface.

**How it showed.** A chunked POST without a token, whose body came after the 401 and was not in chunks, ended the process. Three such requests stopped the cluster.

**Cause.** Uvicorn tries to answer 400 even when an answer has begun, and its parser then raises. The process took any exception but an `OSError` for fatal, even one on a client's connection.

**Fix.** Only a callback or a `background` task ends a process. An exception on a connection ends that connection. The 400 is sent only if no answer has begun.

**Cost.** None.

**Test.** `test_damaged_requests_end_nothing_and_are_not_logged` sends 6,000 seeded requests to real stations. See also `test_a_failure_on_a_connection_ends_only_that_connection`.

**Attempts that failed.** None.
