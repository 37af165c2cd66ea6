# A takeover on a long strip could come to a halt

**Found by** a model testing the mesh.

**How it shows.** A strip of 200 sensors has 10% loss, rounds of 10 s and a gateway at each end, 50 hops apart. One dies in round 17, and the readings bring a new plan in round 20.
On one seed of six, the last 16 sensors were still out in round 266. The others recovered within 13 to 38 rounds. With other noise, all of 14 seeds recovered. No verdict is wrong.
Such halts were more frequent before [the fixes for stormy sites](takeover-failed-on-a-stormy-site.md), with two seeds of four.

**Cause.** The far end had gone to rest, and was woken so slowly that no receipt came for seven rounds. The deputy then stopped rushing its mends, for good.
It sent them as ordinary parcels, which all stuck at one hop of its own long trunk. Most likely that trunk is still at work in those cells.

**Fix.** A ward is [woken sooner](takeover-failed-on-a-stormy-site.md). And while a node of a ward's trunk is missing and lacks its mend, the deputy rushes the trunk's mends again in every fourth round.
After 64 rounds it does so twice in 64.

The waking alone cured the first scene, and shortened the longest of 14 other takeovers there from 36 rounds to 21. But it left the cause.
With the far end cut off for 28 rounds, three of six seeds then still lacked all of it 55 rounds later. With both changes, all six got it back.

**Cost.** In such a round the deputy sends no other parcels. That includes a ward of which a part is dead, where the last live sensor on the way also sends a hail in most rounds.

**Tests.** `test_the_far_end_of_a_long_adopted_mesh_is_served_though_a_new_plan_comes_during_the_takeover` and `test_the_far_end_of_a_long_adopted_mesh_is_served_though_it_was_cut_off_during_the_takeover`.

**An attempt that failed.** Rushing only the mends of the missing left two of the six out, as their new parents lacked mends too.
