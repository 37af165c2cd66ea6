# A deputy's plan never reached the far end of its ward

**Found by** `test_a_distant_deputy_serves_all_of_its_adopted_mesh_within_eight_rounds`.

**How it showed.** After the graft, 60 to 430 of a ward's 950 sensors stayed missing for up to 15 rounds, although all their reports arrived.

**Cause.** Those reports answered the dead gateway's standing plan. The deputy put its own in a call, but relays dropped that call where its answer could no longer be in time.
The wait used up the round, so no final call brought the plan either. And an aggregator that had long had no call awaited one only for as long as a short one would take.

**Fix.** A call with a plan is passed on until the round ends, and is awaited for as long as a report takes. On seven sites the death now costs 23,475 readings in place of 32,927.
Six are whole for good within six rounds, and the last within nine.

**Cost.** A relay offers such a call to a dead child for longer, and a deep trunk without a gateway listens a few times more in each round.
