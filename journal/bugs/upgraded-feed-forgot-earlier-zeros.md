# After an upgrade, a backlog was judged under a newer zero

**Found by** a model testing upgrades.

**How it showed.** A gauge got a new zero under 0.4.0 while another logger was offline. That logger's backlog came after the upgrade, and 15 late verdicts flagged the sound gauge.

**Cause.** A spool of 0.4.0 does not know its rounds' revisions, and the latest stood in for all.

**Fix.** Such a spool reads them from the log, as a new one does. It goes on judging rounds meanwhile, so the feed may still be upgraded before the stations.

**Cost.** On a site that has been revised, late verdicts on rounds from before the upgrade wait for a leader of this release.

**Test.** `test_a_spool_that_never_knew_its_rounds_revisions_learns_them_from_the_log`.
