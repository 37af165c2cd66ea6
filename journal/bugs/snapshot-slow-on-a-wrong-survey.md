# On a wrong survey, sound sensors answer a snapshot late

**Partly fixed.** One of three causes is gone.

**Found by** `test_a_snapshot_has_every_sensor_that_stays_covered_within_ten_minutes`, which is still expected to fail. A model traced it.

**How it showed.** 298 of 1,200 sensors had not answered after ten minutes.

**Causes.**

1. A summons goes from parent to child, so about 240 sensors behind dead links never heard it. As so many lacked, the gateway summoned again in place of sending orders.
2. A relay sends long notes only after its children's. If a call comes first, it keeps them. The gateway's neighbour kept over 200 replies for eight rounds.
3. Twelve replies were lost at one relay, and were ordered again only seven rounds after the summons. Why is not traced.

**Fix of the first.** While a summons lasts, the gateway sends orders to the sensors that have reported failing seats, and to all below them. That costs one order for each.
`test_a_branch_that_does_not_hear_its_parent_answers_a_snapshot_while_the_summons_lasts` shows it.

**Tried for the second.** Long notes that a relay has kept for a round ride with its next report. With both changes and [a quicker downlink](last-letters-lag-after-a-storm.md), only the twelve sensors of the third cause were left.
That makes reports late after every census too. It has not been run against the other tests or scored, and has not landed.
