# A station on or from a backup cannot tell a missed revision from a lost one

**Found by** the model that stopped [the lending of lost revisions](lost-revision-lent-from-memory.md).

**How it shows.**

1. A station is alone on a backup, and borrows a saved revision. It passes that to no gateway that has missed it, whose sensors are `unreached`. It shows its pending verdicts as `refused`.
2. A log is restored, revised, and then rebuilt from a backup that is older than the first restore. A gateway that was cut off lends the lost revision to a lone station,
   whose rounds are then saved as `refused`.

**Cause.** A backup does not know whether the log will begin again from it. And the marks of losses are random, so one that a station does not know may be earlier or later than its own.

**Test.** These are expected to fail: for (1), `test_a_backup_covers_a_gateway_that_has_missed_a_saved_revision` and `test_so_does_one_on_a_backup_if_that_revision_is_saved`, and for (2),
`test_a_lone_station_borrows_no_lost_revision_after_a_second_rebuild_from_one_backup`. Other tests demand the opposite of (1) from the same inputs, for a revision that will be lost.
A fix needs something that tells the two apart.

**Attempts that failed.** Showing a backup's verdicts failed [the promise check](../promise-check-0.3.md), which saw some under a lost revision.
Taking every unknown mark for an earlier one had gateways forget a saved revision.

**Fix of (1).** Nothing needs to tell the two apart any more. A verdict under a lost revision is saved as late, and the station judged under the
borrowed one in any case. So a backup shows those verdicts. It passes the revision to every gateway, except one that names a loss which the lender does not know.

**What became of (2).** It is a limit: those verdicts are saved as late, so none is lost.
