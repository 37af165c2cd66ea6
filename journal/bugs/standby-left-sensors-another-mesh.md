# A standby left sensors a way out of their own mesh

**Found by** a model that played seeded faults against [the deputy](planned-standby-never-took-over.md), which caused it.

**How it showed.** After a gateway's return, a few sensors still sent their cargo to the standby or its sensors. Their own gateway never heard what their notes asked for.

**Cause.** A sensor keeps whoever has hailed it as one more way. A deputy hailed its ward's sensors itself, and through helpers of its own mesh.

**Fix and cost.** A deputy marks its hails, and asks only helpers of the sensor's mesh. A sensor that has another gateway for a helper also listens for its own, and leaves the other once it hears that.

**Tests.** `test_a_standby_leaves_no_sensor_a_way_out_of_its_mesh` and the next, in `tests/mesh/firmware/test_standby.py`.
