# The last letters lag after a storm

**Open.** The cause is shown. A fix cured it, but made two other things worse, and has not landed.

**Found by** `test_the_post_regains_its_pace_after_a_storm`. A model traced every parcel that was held.

**How it showed.** Sixteen rounds after a storm, 10 or more of 1,000 letters were still out on 9 of the test's 16 seeds. Before [the new order of mends](half-a-mend-cut-the-trunk.md) they were on 4.

**Cause.** A sensor listens for parcels in one cell of a round. The storm left old parcels all over the mesh, and the gateway sent new ones round the links that were reported as blocked.
Two or three senders then had parcels for one receiver, and collided in its cell for up to six rounds. Each collision was reported as one more blocked link, which brought one more sender.
A sender that kept failing also used up the slots of its other receivers.

The order of mends has no part in that, beyond changing which parcels meet. On twelve fresh seeds the earlier order failed on 4 and the new one on 6, with means of 18 and 14 letters.

**The fix that was tried.** A sensor that still holds a parcel in the next round, and has no cargo, offers it once in its receiver's fallback cells, in a drawn sweep. The receiver listens there anyway, and rivals mostly draw different sweeps.
Every sensor must then open its downlink before the fallback, or it takes the parcel's sender for a dead end.

It was measured together with [starts in every fourth round](deputy-had-no-time-for-a-second-change-of-shift.md), [a longer wait for calls](far-end-of-a-lossy-chain-went-to-rest.md) and some small changes at the gateway.

| case | before | with it |
|---|---|---|
| Seeds of this test that fail | 9 of 16 | None |
| Of 30 parcels from rivals, those through in six rounds | 6 to 13 | At least 27 |
| Rounds until a lossy chain's schedule starts | About 540, on one seed | 140 to 170 |
| Fresh seeds on which a gateway's return loses a round | 3 of 8 | 3 of 8 |
| Round in which half of a mesh is back, after most of its gateway's links die, on six seeds | 16 to 24 | 15 to 31 |
| Seeds on which a neighbour of sensors that brown out lasts under three years | 1 of 8 | 3 of 7 |

The last two each failed a test that passes today, as did `a dense chain with two gateways` in the fault simulation. None of the three was traced to its cause.
A failed try in the fallback also counts towards a report that the link is blocked, which is the first thing to look at.

**Tests.** The one above, and `test_three_senders_with_parcels_for_one_neighbour_nearly_all_get_through`. Both are expected to fail.

**What failed.** Sending letters again after 2 or 3 rounds, holding routes back for them, and putting no tolls on blocked links.
Refreshing the costs of ways from the sensors' complaints in every round slowed the letters on a wrong survey, and cost readings there.
