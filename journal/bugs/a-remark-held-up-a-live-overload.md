# A remark in a backlog held up a live overload

**Found by** a model testing the feed. It was never released.

**How it showed.** A long backlog had the line `logger restarted`. The overload at its end was judged only once the backlog had been read up to that line.

**Cause.** The search for a further header took any line without a time for one.

**Fix and cost.** It asks the reader about such a line, which decides as it will in the line's turn.

**Test.** `test_a_live_overload_goes_before_its_own_backlog_though_that_has_a_remark`.
