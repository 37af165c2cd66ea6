# A station that suddenly turns slow serves two rounds late (open)

**Found by** a model testing the deadline.

**How it shows.** A round that waits for a mesh's repair ends 0.6 s before its deadline. If saving then takes 0.9 s, that round and the next are served 0.3 s late. Both are right, and later ones end earlier.

**Cause.** A station learns that it is slow only from a slow save, and passes over a single one, which may be a failover.

| option | why it was not built |
|---|---|
| Serve the verdict as pending at the deadline | A pending verdict is listed once it is synced, which is the slow step. It is also not the saved round that clients wait for |
| Always end earlier | Any fixed reserve fails for a slower save, and each second comes out of every repair |
| Act on one slow save | The first round is still late, and every failover would cut the repairs of ten rounds short |

**Test.** `test_a_station_that_suddenly_turns_slow_serves_no_round_after_its_deadline` is expected to fail.
