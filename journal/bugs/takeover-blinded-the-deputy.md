# A takeover cost the deputy its own mesh

**Found by** a model testing meshes of odd shapes.

**How it showed.** Three of four gateways died along a line of 320 sensors. Sixteen rounds running were refused, though the fourth and its 81 sensors had no fault. That came again in every 64 rounds. Two dead gateways of three were enough.

**Cause.** The standing pass lasted as long as its trunk needed. While the far end was silent, each node waited for it until its own limit, so even the nearest reports came after the gateway's last call.

**Fix.** A standing pass [ends by the downlink](../room-in-the-round.md), however long the trunk. Whatever comes later from beyond is carried as a late report. Trunks that ended by then before are timed as they were.

**What is left.** While the graft is on its way, rounds whose verdicts need a call can lose the deputy's own sensors: five rounds in one run with rounds of 10 s. The gateway awaits the lacking branch before it calls.
And a sensor that rests about 120 hops from its deputy is not woken, so all behind it stay out.

**Tests.** `test_a_standing_pass_over_any_trunk_ends_by_the_downlink`, `test_a_deputy_keeps_its_own_mesh_under_a_trunk_that_is_too_long`.
