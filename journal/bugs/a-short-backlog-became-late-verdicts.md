# A short backlog became late verdicts

**Found by** a model testing the feed. It was never released.

**How it showed.** A backlog of 240 rounds ended in a live overload, and was passed over. Its own damage then paged later, and a report counted its time as an outage.

**Cause.** An overload passed over any rounds that were unread, however soon they would have been read.

**Fix and cost.** It waits for them if they are few enough, and if all that is unread fits into eight slices. Such an overload pages later: behind 237 rounds of 6,000 sensors after 5.1 and 5.4 s, where it took 0.7 and 1.1 s.
Those are two runs each of `benchmarks.feed_backlog --behind down --days 0.083 --page-only`, in turn, on 32 cores with a load of about 57.

**Test.** `test_a_short_backlog_that_ends_in_a_live_overload_makes_rounds`.
