# A round that lasts until the last call can be served after its deadline

**Found by** [the promise check on 0.4](../promise-check-0.4.md), which saw a round served after 30.1 s on an overloaded machine.

**Cause.** A gateway that repairs its mesh may answer until 98% of the round, and the station waits for that. So 0.6 s remain to judge, save and serve the verdict.

**Fixed for a station that stays slow.** Each station times its saves. It leaves three times the second longest of its last ten, up to a tenth of the round, if that is more than 2%. A station that saves within 0.2 s changes nothing.
Three real stations whose syncs each took 0.25 s had a gateway that was always mending. Version 0.4.0 served every round after 30.2 to 30.4 s. Now the first two are that late, and the others come after 28.5 to 28.7 s.

**Cost.** At such a station, a repair has up to 2.4 s less.

**What stays open.** The first two rounds that a station judges while it is slow have only 0.6 s. No rule can keep the first of them on time in every case: the verdict is due before the slow save shows, and that save can outlast any slack.

**Attempts that failed** to give every round more. Each broke a fault test. The first two gave the station 1.5 s. The others moved the meshes' deadline.

| attempt | what broke |
|---|---|
| The last call at 95% | When a gateway dies between two passes, the round is `incomplete`, as the further pass no longer fits |
| All of the station's calls 3% sooner | The same; and a slow gateway's whole mesh is left out of rounds that were `complete` |
| The meshes' deadline and the last call both at 96% | `test_a_schedule_arrives_though_every_pass_runs_far_into_the_downlink` gets no new schedule. In rounds of 10 s, `packed` covers 755 of 1,200 sensors in a round that should have all. Under half of the mesh's tests were run |
| The meshes' deadline at 96.6%, which leaves just over a second | The same test has `incomplete` rounds |

**The idea then.** The deadline also decides which passes fit and how the trunk is planned. The timetable would have to find the time elsewhere, and the cost in coverage and battery life must be measured.

**Tests.** `test_a_station_that_is_slow_to_save_ends_its_rounds_with_a_second_to_spare` passes.

**Now a stated limit:** see [the two truths](../paging-ahead.md).
