# A relay ignored its part of a graft for ever

**Found by** the fault simulation, in seed 8100016 of `--odd`.

**How it showed.** In a row of six meshes with one gateway left, 15 of 34 sensors were still out 150 rounds after the last fault. They were awake, and passed the deputy's parcels on.

**Cause.** A graft sends a sensor only its new role, if the rest of its route stays. A sensor that holds another schedule than the deposit says cannot use that, and its branch is unheard, so it cannot say so.
The deputy saw the graft stall and looked for another way. Where there was none, it sent the same role again.

**Fix and cost.** The sensors at which a graft has stalled get their whole routes from then on. That seed is whole 16 rounds after its last fault. Each such sensor on a way still costs seven rounds, and some bytes more.

**Test.** `test_a_relay_that_holds_another_route_than_the_deposit_says_is_sent_its_whole_mend`.
