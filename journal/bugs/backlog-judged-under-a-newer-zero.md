# A backlog had old readings judged under a newer zero

**Found by** a model testing the feed.

**How it showed.** Six late verdicts listed a sound gauge, and a false alarm latched.

**Cause.** A late verdict took all of its round's raw values against the latest baselines.

**Fix.** The spool records from which round each revision was in force, and a late verdict is under its round's. A sensor that was added later has the first baseline that it was given.

**Cost.** A round that 0.4.0 judged goes by the revision of the upgrade, as its own was not recorded.

**Test.** `test_a_backlog_is_judged_by_the_zeros_of_its_own_rounds`.

**Attempts that failed.** An added sensor first had its latest baseline. The trials showed its old readings moving with a later zero.
