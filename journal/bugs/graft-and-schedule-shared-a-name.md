# A graft and a schedule shared a name, so a gateway miscounted

**Found by** the fault simulation, on a fresh seed with three gateways and no faults of the stations.

**How it showed.** A deputy's counts did not match the sensors that it listed, so the stations set its Answer aside.

**Cause.** A schedule is named after its gateway and the round, and so are the clusters that a graft makes. A graft at a round's start and a
schedule at its end then had two clusters with one name and number, and the gateway read the label of one as the other's.

**Fix.** No schedule is made in a round after which a graft has named clusters. **Cost.** That schedule comes a round later.

**Test.** `test_no_schedule_takes_the_name_of_the_clusters_that_a_graft_has_just_made`.
