# Sensors stay out long after a hand-back that follows a storm

**Open.** No fix has been tried.

**Found by** [a run of the reference sites](takeover-failed-on-a-stormy-site.md), which lacked 276 of 6,000 sensors 20 rounds after a gateway's return. A model found a smaller scene that ends alike.
The large run was not traced, so it may have another cause.

**How it shows.** On a strip of 1,000, one of two gateways is off from round 3 to 34, and half of all frames are lost until round 30. The verdicts lack 107 sensors in round 36,
66 in round 44 and 23 in round 54. No verdict is wrong. Of about 50 such scenes, five ended with a slow tail, all after storms of 14 rounds or more.

**Cause.** It is not the hand-back, as all of these sensors hold the right routes from round 39 on. While no gateway served them, a group went on taking each other's cargo and time.
So it stayed awake, and drifted off together. In round 44 their clocks are 1.3 to 2.9 ms out, and no other sensor's is over 0.3 ms.
Only those that miss their parents look for a hail, in one round of three. So the group comes back from its rim, by a few sensors in each round.

A fix would have a sensor that finds its clock far out pass that on to its branch. That changes every mesh's way back from an outage.

**Test.** `test_a_mesh_is_whole_ten_minutes_after_a_hand_back_that_follows_a_storm` is expected to fail.
