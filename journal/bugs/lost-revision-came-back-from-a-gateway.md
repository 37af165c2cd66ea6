# A revision that a restore had lost came back from a gateway's disk

**Found by** a model testing [the revisions that gateways keep](verdicts-under-a-left-revision.md), which caused it.

**How it showed.** The stations were rebuilt from a backup while the gateway was off. It returned when one station was alone. That judged under the lost
revision's threshold, paged no crack, and had all 15 of its rounds saved as `refused`.

**Cause.** The file went by the log's id, which a restore keeps.

**Fix and cost.** A station's reply names its log's last accepted loss. The file keeps what the last leader named, and counts only while that is the same.
Only a leader renews it, as only a leader makes a peer forget lost revisions. The port has one more field.

**Test.** `test_kept_revisions_are_not_used_for_a_station_whose_log_has_been_restored_since`. No attempt failed.
