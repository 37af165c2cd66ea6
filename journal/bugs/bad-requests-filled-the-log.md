# Anybody could fill a station's log

**Found by** a model testing the HTTP interface.

**How it showed.** Each bad request was a line. So was each write to a client that had reset its connection.

**Cause.** Uvicorn warns of bad requests, and asyncio of writes between a connection's end and its telling of that.

**Fix.** Uvicorn logs only errors. A connection is looked at before each write.

**Cost.** Bad requests leave no trace.

**Test.** `test_damaged_requests_end_nothing_and_are_not_logged`.

**Attempts that failed.** Looking once for each answer left the pieces of long answers, and TLS connections whose client had shut its half.
