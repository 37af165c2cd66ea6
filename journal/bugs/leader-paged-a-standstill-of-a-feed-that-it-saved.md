# A leader paged that the feed had stopped, while it saved its rounds

**Found by.** A model testing the cluster.

**How it showed.** With the link between the feed and the leader cut, the followers passed each verdict on. The leader kept `not_saving` open, so a real stop would have paged nobody.

**Cause.** It took its own connection for the cluster's.

**Fix.** The page also needs a fed round to be overdue.

**Cost.** A real stop pages up to one fed round later.

**Test.** `test_a_leader_without_the_feed_pages_no_standstill_while_it_saves_the_fed_rounds`.

**Attempts that failed.** None.
