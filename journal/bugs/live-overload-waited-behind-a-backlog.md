# A live overload waited behind a backlog, which filled the disk

**Found by** a model testing the system at its limits.

**How it showed.** Four days of eight gauges, among 6,000 sensors, delayed a live overload's page by 21 to 96 s. Their 0.6 MB took 3.4 GB in the spool.

**Cause.** The feed judged nothing while any piece was unread, and stored a cell for every sensor in each round.

**Fix and cost.** [Live records go first](../feed-backlogs.md), and only cells with records are stored. After a long stop, a live overload turns the waiting rounds into late verdicts.

**Test.** `tests/feed/test_backlogs.py`, and `test_a_small_loggers_backlog_takes_under_twenty_times_its_size_in_the_spool`.
