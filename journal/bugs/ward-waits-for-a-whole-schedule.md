# An absent gateway's mesh can wait for a whole schedule

**Open.** The second case has been shortened, and three attempts at the first have failed.

**Found by** the model that [designed the takeover](../planned-takeover.md). Another model reproduced both cases.

| case | how it shows | cause | test that is expected to fail |
|---|---|---|---|
| Deaths have cut the mesh in two | Most of the ward's 60 live sensors are out for about 50 rounds, and 25 of them for 80 or more | A ward has one deputy. The other neighbour takes the far part in only as lodgers | `test_an_adopted_mesh_that_is_cut_in_two_is_served_from_both_sides_within_20_rounds` |
| All stations restart before a deputy has the deposit | Most of 187 sensors are still out after 20 rounds | The stations do not save deposits | `test_a_deputy_serves_within_20_rounds_though_all_stations_have_lost_the_deposit` |

**Cut in two.** In that scene the ward's only aggregator is among the dead, so the far part has no cluster that a second deputy could graft.
The deputy also keeps grafting towards that aggregator, and mends nothing meanwhile. That loses it the near part too. Each attempt was a trial patch, played on three seeds.

| attempt | result |
|---|---|
| The stations name both neighbours, from six rounds after the death | Both graft the whole ward. No run was whole after 72 rounds |
| The second deputy takes over only the routes of the unreached | No better |
| The other neighbour hails after 4 rounds in place of 32, and takes lodgers after 3 in place of 16 | Two runs were first whole after 50 and 66 rounds, and the third not after 72 |

**Without a deposit.** Three of five strips of 400 still lacked most of the ward after 70 rounds, as its woken sensors sent all towards the dead gateway.
The deputy now takes them in as strays, down its new tree, and all five are whole within about 45 rounds. `test_an_adopted_mesh_that_has_left_no_deposit_is_served_within_50_rounds` shows it.
A gateway that is back within 15 rounds must then win some of them back, which cost about 700 readings more in two trials. Its mesh can also [drop out again](mesh-drops-out-after-an-early-hand-back.md).

Keeping a spare deposit at the next gateway was not built. A graft from an outdated one would be refused by every sensor.
