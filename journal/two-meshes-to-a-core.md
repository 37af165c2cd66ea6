# A thousand meshes, two to a core

## The questions for separate machines

1. If the hosts keep time, is every round of 1,000 fully simulated meshes exact from round 1, and every warm one saved within 15 s?
2. What do a revision, and hosts that come back, do at that size? No large run has had either.

One machine cannot answer them. A mesh takes 450 MB, and 7 CPU-seconds in each round of its census, so 32 cores hold 64 that keep time.
[Three to a core lagged](where-the-time-goes.md#the-second-table) by 11 to 15 s in those rounds. The smallest cluster with two to a core has 63 machines of 8 cores for the hosts, and 3 of 2 for the stations.

## The run

`benchmarks.scale` played seed 7501 for 28 rounds, at "Let a run at scale revise its site and bring its hosts back". It took 152 core-hours. Ten hosts were killed in round 8 and came back in round 12.
A new threshold and a new `top` were saved after round 15, and came into force in round 17. The leader was killed in round 23. The same steps had been rehearsed with four meshes on one machine.

**Every round from 1 on was exact, and none was wrong or late. Of the 23 warm rounds, 22 were saved within 15 s.** With three meshes to a core, three cold rounds had been `incomplete`, and five warm rounds of 22 had been slow.
The seeds differ, and each size was run once. The table has medians over rounds 5 to 27, in seconds from the round's start.

| phase | of | 50% | 90% | last | last in the worst round |
|---|---|---|---|---|---|
| A gateway's first Answer, by the radio's clock | 1,000 | 8.15 | 8.50 | 11.36 | 11.38 |
| Its host sends that | 1,000 | 8.23 | 8.62 | 11.42 | 14.78 |
| The leader has read it | 1,000 | 8.40 | 8.76 | 11.44 | 14.88 |
| The leader has the Answer that counts | 1,000 | 8.40 | 8.76 | 12.65 | 20.10 |
| It stops waiting | 1 | | | 13.21 | 20.10 |
| It has decided | 1 | | | 13.27 | 22.74 |
| **A station's client has it** | 3 | **13.40** | 13.40 | 13.40 | **22.83** |

| until 90% of the Answers are in | computing | sending | disk | queued for a core | waiting | for |
|---|---|---|---|---|---|---|
| A host | 17.5% | 0.7% | 0.7% | 10.1% | 71.1% | The radio's clock, and its neighbours |
| The leader | 9.3% | 2.8% | 0.01% | 3.7% | 84.2% | Answers |
| Another station | 7.4% | 2.5% | 0.00% | 2.2% | 88.0% | Answers |

The limit with this timetable is the usual mesh's 8.15 s and a tenth of a second for the stations, so the run took 1.6 times the limit. Its long tail is 4.6 s.

| why the last were last | rounds | served |
|---|---|---|
| A branch behind a rebooted relay | 14 | 10.8 to 14.0 |
| A few missing sensors, or a slow standing pass | 8 | 10.7 to 14.1 |
| A second query, for 17 meshes. In a quiet moment the distance that decides the top five of vibration had fallen to 0.07 mg, from 0.14 to 0.26 | 1 | 22.8, of which 2.6 went on judging and a new plan |
| Busy hosts, in rounds 1 to 4. A census cost a mesh about 9 CPU-seconds a round, so the usual host still lagged by 8 to 9 s | 4 | 19.5 to 21.4 |

Round 0 was `incomplete`: one mesh gave its first answer only at the round's end, and another its second after 25 s.

- **The hosts that came back** had none of their 60,000 sensors in rounds 12 and 13, 3,400 in round 14, and all but about 450 in round 15. Their sensors reboot, and must get the time again.
- **The revision** delayed no round. But it [doubled every station's memory](bugs/revision-of-a-fleet-doubled-memory.md), which is mended.
- **The leader's death** cost nothing: that round was saved after 11.0 s.

## A new leader has no history

Two of the earlier run's three second queries came within four rounds of a change of leader. A new leader keeps the standing plan, but not the rounds from which that was drafted. `benchmarks.station_rounds` tests that guess.

| model gateways | warm rounds | changes of leader | second queries | new plans |
|---|---|---|---|---|
| 1,000, on the earlier run's seed | 26 | 0 | 0 | 3 |
| The same | 26 | 2 | 2 | 3 |
| 100, on seed 7502 | 295 | 0 | 0 | 14 |
| The same | 295 | 19 | 2 | 45 |

So a change of leader costs one or two plans, and sometimes one round of 20 s. The cure would be for the other stations to judge every round too. That is all of a leader's work in every round,
against six seconds after a rare fault, and with 10,000 gateways the other stations have no time to spare. It was not built.

## What stands in the way

- **The tail is a branch behind a rebooted relay.** Among 1,000 meshes most rounds have one, and not to wait would leave hundreds or thousands of sensors out.
- **A second query ends after 20 s,** and no plan can rule one out, as the readings decide it.
- **A simulated census needs a whole core for each mesh** to keep time. Real gateways each have their own processor.
