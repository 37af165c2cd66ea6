# A fed gauge's second failure was the same alert to Alertmanager

**Found by.** A model testing the cluster.

**How it showed.** While the mesh was down, an acknowledged alarm rose again, and nobody was paged for an hour.

**Cause.** Rises were told apart by `round` and `severity`, and a fed or late rise bears the mesh's last round.

**Fix.** A further rise of such an alarm has its time as the label `again`.

**Cost.** One that is unacknowledged at the upgrade pages once more.

**Test.** `test_a_second_failure_of_a_fed_gauge_is_another_alert_while_the_mesh_is_down`.

**Attempts that failed.** None.
