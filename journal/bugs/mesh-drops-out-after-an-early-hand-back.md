# A mesh drops out eight rounds after its gateway is back

**Open.** No fix has been tried.

**Found by** a model testing the mesh.

**How it shows.** On a strip of 60 sensors, one of three gateways goes off late in round 0, before it has left a deposit, and is back in round 4. Rounds 8 to 11 are complete.
Nearly all of its 16 sensors then drop out for 24 to 39 rounds, on four of four seeds, and raise `unreached`. No verdict is wrong. The same outage from round 1 or 12 costs nothing after the return.

**Cause.** The deputy plans a schedule for both meshes, and the ward's sensors take it up after their gateway is back. When the deputy drops the ward, they still report along it.
Their own gateway's next schedule gets no start, as their receipts do not arrive. That gateway mends nothing, probably because `handover.adopt` compares only the deputy's current routes, and not its coming ones.

**Test.** `test_a_mesh_stays_whole_after_a_hand_back_from_a_deputy_without_a_deposit` is expected to fail.
