# A mesh dropped out eight rounds after its gateway was back

**Found by** a model testing the mesh.

**How it shows.** On a strip of 60 sensors, one of three gateways goes off late in round 0, before it has left a deposit, and is back in round 4. Rounds 8 to 11 are complete.
Nearly all of its 16 sensors then drop out for 24 to 39 rounds, on four of four seeds, and raise `unreached`. No verdict is wrong. The same outage from round 1 or 12 costs nothing after the return.

**Causes.** A deputy without a deposit takes the ward's sensors in as strays, which use its routes at once. When it dropped the ward, they still reported along those.

| cause | fix |
|---|---|
| The deputy went on sending routes to strays for six rounds after their gateway was back | They are left out, like all other sensors that are leaving |
| The deputy's deposit named no route of theirs. The gateway took that for a new schedule, and adopted fallbacks that led to the deputy | It keeps its own, and owes those to the sensors |
| The gateway sent its routes again only after 24 rounds. If it had a coming schedule it sent that, which got no start for want of receipts | For 24 rounds, each such sensor that it lacks gets its current route as a mend |

With returns in rounds 5 to 15 on three seeds, all 24 runs were whole for good within eight rounds of the return. So were eight runs on two strips of 300.
Before, seven of nine runs on those strips lacked sensors more than 20 rounds after the return, and a tenth [ended in an error](deputy-owed-routes-that-it-had-dropped.md).

**Cost.** A sensor that is only slow to wake gets a mend that it does not need. A gateway that reboots again within those 24 rounds forgets whom to recall.

**Tests.** `test_a_mesh_stays_whole_after_a_hand_back_from_a_deputy_without_a_deposit` and `test_a_gateway_wins_back_the_sensors_that_a_deputy_has_taken_in_as_strays`.

**What was not enough.** The first row alone passes the first test, but three of 30 returns still lost the mesh for 18 rounds or more.
