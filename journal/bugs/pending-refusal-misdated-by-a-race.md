# A pending refusal could be misdated

**Found by** a model reading the threads of a station. It was never seen in a run, but it shows when the race is played at every line.

**Cause.** The reader took a queue's end and its forecast apart, while the replica's thread moved both.

**Fix and cost.** The queue publishes them as one pair. That costs nothing. [One owner](../one-owner-of-the-port-server.md) has the design.

**Test.** `test_pending_rounds_are_dated_from_the_end_of_the_log_that_they_follow`.
