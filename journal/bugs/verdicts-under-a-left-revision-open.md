# Verdicts under a revision that the log has left are saved as `refused`

**Found by** a model testing the stations.

**How it shows.** Station c is down during a revision. After a power cut, c and the host come back first, and c lists exact rounds under
revision 0. Once the others are back, those are saved as `refused`. Station c keeps them as late. A partition does the same with no restart, if the pair
saves a revision and a round under it, and then loses its own gateway.

**Cause.** The log saves no round under an earlier revision than the last. Hosts and gateways hold revisions in memory, so one that has restarted lends none.

**Why it is open.** In the partition, nothing on c's side can know of the revision, so it must judge under the old one or not at all. A verdict
holds only outliers, so it cannot be judged again under other zeros or thresholds. Saving it as it is would take the log back a revision, which
is promised never to happen. So one of three promises must break.

The restart alone could be mended, if hosts and gateways kept their revisions on disk. Real gateways have no folder today. That was not built.

**Test.** `test_it_is_saved_as_nothing_worse`, a known issue, and `test_a_verdict_under_a_revision_that_the_log_has_left_is_kept_apart`.
