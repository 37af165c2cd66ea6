# A fourth absent mesh was never served

**Found by** a model testing meshes of odd shapes.

**How it showed.** Five of six gateways in a row died, each with eight sensors. Two of their meshes stayed unreached for good, within 22 hops of the living gateway.

**Cause.** The stations gave a deputy three meshes at most, however small.

**Fix.** A deputy gets as many as [a trunk can cross in the round](../room-in-the-round.md), up to 18,000 sensors, and never fewer than three. Meshes of 6,000 stay at three. In a wide outage of small meshes, a station ranks more candidates: six meshes for a deputy among spans of 100 sensors.

**Test.** `test_one_gateway_serves_the_small_meshes_of_five_dead_ones`.
