# A host with an empty folder installed its sensors under a revision that was long over

**Found by** a model testing the stations.

**How it showed.** After revisions of every zero, a host came back with an empty folder. Its sensors then needed their letters again, which cost ten rounds' worth of readings.

**Cause.** It got the revisions before the clock, so it took the present for round 0. Each revision still came with the round in which it had once been due.

**Fix and cost.** A revision that a saved round has, and each before it, is due in round 0. That costs nothing.

**Test.** `test_a_peer_without_a_clock_starts_under_the_revision_of_the_last_saved_round`.

**Attempts that failed.** None.
