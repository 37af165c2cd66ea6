# A takeover on a long strip can come to a halt

**Open.** No fix has been tried.

**Found by** a model testing the mesh.

**How it shows.** A strip of 200 sensors has 10% loss, rounds of 10 s and a gateway at each end, 50 hops apart. One dies in round 17, and the readings bring a new plan in round 20.
On one seed of six, the last 16 sensors were still out in round 266. The others recovered within 13 to 38 rounds. With other noise, all of 14 seeds recovered. No verdict is wrong.
Such halts were more frequent before [the fixes for stormy sites](takeover-failed-on-a-stormy-site.md), with two seeds of four.

**Cause.** The far aggregators are awake, but keep their parents towards the dead gateway, as their mends never arrive. Why the parcels stop was not traced.

**Test.** `test_the_far_end_of_a_long_ward_is_served_though_a_new_plan_comes_during_the_takeover` is expected to fail.
