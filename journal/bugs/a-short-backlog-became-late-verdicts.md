# A short backlog became late verdicts

**Found by** a model testing the feed. It was never released.

**How it showed.** A backlog of 240 rounds ended in a live overload, and was passed over. Its own damage then paged later, and a report counted its time as an outage.

**Cause.** An overload passed over any rounds that were unread, however soon they would have been read.

**Fix and cost.** It waits for them if they are few enough, and if all that is unread fits into eight slices. Such an overload pages some seconds later.

**Test.** `test_a_short_backlog_that_ends_in_a_live_overload_makes_rounds`.
