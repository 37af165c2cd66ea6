# On a wrong survey, sound sensors answer a snapshot late

**Mostly fixed.**

**Found by** `test_a_snapshot_has_every_sensor_that_stays_covered_within_ten_minutes`, one of whose seeds is still expected to fail. A model traced it.

**How it showed.** 298 of 1,200 sensors had not answered after ten minutes.

**Causes.**

1. A summons goes from parent to child, so about 240 sensors behind dead links never heard it. As so many lacked, the gateway summoned again in place of sending orders.
2. A relay sends long notes only after its children's. If a call comes first, it keeps them. The gateway's neighbour kept over 200 replies for eight rounds.
3. Twelve replies were lost at one relay, and were ordered again only seven rounds after the summons. Why is not traced.
4. An order fails at every second hop, and each failure costs a round. One took ten rounds to reach the far end.

**Fix of the first.** While a summons lasts, the gateway sends orders to the sensors that have reported failing seats, and to all below them. That costs one order for each.
`test_a_branch_that_does_not_hear_its_parent_answers_a_snapshot_while_the_summons_lasts` shows it.

**Fix of the second.** Long notes that a relay has kept for a round ride with its next report. That can make a report late, and takes about 4% more bytes in a wrong survey's first rounds.
`test_long_notes_do_not_wait_for_ever_at_a_relay_that_calls_keep_busy` shows it.

The snapshot as a whole has hardly gained by that, or by [the retries of parcels](last-letters-lag-after-a-storm.md). On six seeds, 305 sensors had not answered after ten minutes before both,
150 with the retries alone, and 229 with both. Single seeds range from 0 to 130. Five of the six still failed.

The notes then still [went only one hop in a round](long-notes-crept-up-the-trunk.md). With that fixed, the fourth cause is left.
