# Verdicts under a revision that the log has left are saved as `refused`

**Found by** a model testing the stations.

**How it shows.** Station c is down during a revision. After a power cut, c and the host come back first, and c lists exact rounds under
revision 0. Once the others are back, those are saved as `refused`. Station c keeps them as late. A partition does the same with no restart, if the pair
saves a revision and a round under it, and then loses its own gateway.

**Cause.** The log saves no round under an earlier revision than the last. Hosts and gateways held revisions only in memory, so one that had restarted lent none.

**Fix and cost, for the restart.** Each host and gateway writes its revisions to its folder. It takes them up again only when a station without
a pair starts it, which then borrows them. That costs one synced file for each revision, a folder for a real gateway, and a field on the port.

A station on a backup does not ask for them. The log may be about to begin again from that backup, and verdicts under a lost revision
would then be refused, where those under the backup's are saved. So the restart is still open there, and for a peer that has lost its folder.

**Why the rest is open.** In the partition, nothing on c's side can know of the revision, so it must judge under the old one or not at all. A verdict
holds only outliers, so it cannot be judged again under other zeros or thresholds. Saving it as it is would take the log back a revision, which
is promised never to happen. So one of three promises must break.

**Test.** The restart: `test_a_lone_stations_rounds_are_saved_with_their_verdicts_once_the_others_are_back` and `tests/protocol/test_kept_revisions.py`. The partition:
`test_it_is_saved_as_nothing_worse`, a known issue, and `test_a_verdict_under_a_revision_that_the_log_has_left_is_kept_apart`.

**Closed** by [names and numbers](../round-numbers.md). Such a verdict is saved whole as late, perhaps beside a `refused` round, which is a stated limit.
