# Beside a mesh, a new spool waited for a leader that it could not reach

**Found by.** A model testing the cluster.

**How it showed.** With one link cut, a feed on a new folder judged nothing, though it reached two sound stations.

**Cause.** A new spool must read the log from the leader, and the feed counted for nothing in the choice of that.

**Fix.** Among stations with equally many gateways, one with the feed is preferred.

At first that was folded into the count of gateways, where it could not count while the mesh was down, as any count above 0 means that a station can make rounds. It now has a field of its own in the beat.

**Cost.** During a rolling upgrade of such a site, the lead moves to the upgraded stations.

**Test.** `test_a_feed_beside_a_mesh_breaks_a_tie_for_the_lead_and_outweighs_no_gateway`, and `test_a_station_with_the_feed_is_preferred_for_the_lead_while_the_mesh_is_down`.

**Attempts that failed.** Counting the feed as one more gateway was not built. A station with only the feed would then tie with one that has the mesh's only gateway.
