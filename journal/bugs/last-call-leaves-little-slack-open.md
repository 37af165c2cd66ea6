# Open: a round that lasts until the last call can be served after its deadline

**Found by** [the promise check on 0.4](../promise-check-0.4.md), which saw a round served after 30.1 s on an overloaded machine.

**Cause.** A gateway that repairs its mesh may answer until 98% of the round, and the station waits for that. So 0.6 s remain to judge, save and serve the verdict.

**Attempts that failed.** Both gave the station 1.5 s, and both cost exact verdicts that the fault tests demand.

| attempt | what broke |
|---|---|
| The last call at 95% | When a gateway dies between two passes, the round is `incomplete`, as the further pass no longer fits |
| All of the station's calls 3% sooner | The same; and a slow gateway's whole mesh is left out of rounds that were `complete` |

**Left to try.** The meshes' timetable leaves the stations the same fiftieth of a round. Both must move together, and the cost in coverage and battery life must be measured.

**Test.** `test_a_round_in_doubt_leaves_a_busy_station_over_a_second_to_serve_it` is expected to fail.
