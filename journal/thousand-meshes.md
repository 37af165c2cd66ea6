# A thousand simulated meshes

## The questions

1. Do 1,000 fully simulated meshes on the planned firmware, with reboots and kills, get their verdicts saved in 10 s (median) and 15 s (worst),
   with none `incomplete` and none wrong?
2. What does a real loss of power at the stations cost under that load? A killed process keeps its unsynced writes, so one machine cannot tell.

One machine cannot hold them: a host of one mesh takes 290 MB and 1.5 CPU-seconds a round, most of them in the round's first 8 s.
Five meshes to a core should keep up with the clock, so the smallest cluster has 25 machines of 8 cores for the hosts, and 3 of 2 for the stations.

A second run of the same size asks whether the cures for what the first found hold: a cold start with no `incomplete` round, late branches in the verdict,
and gateways that find a station again within seconds of its loss of power.

In that run the hosts lagged by up to 16 s in the census rounds, which take 4 to 5 CPU-seconds a mesh. So a third, with three meshes to a core on 42 machines,
asks whether the cold start holds on hosts that keep time, and whether every gateway is back in the round of a loss of power.

A fourth, of the same size, asks whether the released firmware meets the targets, and whether a loss of power still leaves a round `incomplete`
now that [the stations wait less for dead hosts](waiting-for-hosts.md). One idle machine of 16 cores asks whether 10,000 model gateways with deposits
get every warm verdict in 15 s. On the shared machine, at a load of 70, each process got half a core and no round was exact.

## What one machine showed first

All figures are single runs. The model gateways had kept grown trees' times, and so had hidden all of this.

| found | change | by itself |
|---|---|---|
| A gateway that lacked one sensor said nothing until its fallback ended. With 16 meshes the median verdict took 16.6 s | One of over 50 tells what it has after the standing pass | 16.65 to 8.15 s, with 51 small meshes and one dead sensor |
| A sensor that always comes by the fallback would then be in no verdict | The station waits for one that has been late in six rounds on end | Held by a test only |
| A repair's pass and the query's came one after the other | The station sends a mending gateway every query. That looks at the wire while it waits, and for 0.3 s before a repair's pass | 28.45 to 23.55 s with two gateways. Looking alone gained nothing, as the station withheld the query from a young repair |
| Rounds 0 and 1 were `incomplete`: the first call left at 16.6 s, and the census begins at 23.4 | The trunk is eager from its boot | 22.9 to 18.15 s for one real mesh among 999 models. With 16 it gained nothing, as the station still reckoned on one pass and made it huge |
| | The gateway says how many passes fit | The station then asked for one useless histogram four times. Telling it only the gateway's deadline had left it at one pass |
| | No histogram is offered that is no finer than the known one | Three queries at 16, 200 and 1,000 models, on four seeds. Dropping refinements that do not repay their bytes changed nothing, and doubling the cells cost a fourth pass |
| The early call gave up on a burst, and lost 333 of 700 sensors | The first rounds' passes get all the time | Four of eight seeds had a faulty round before, and none after |
| All deposited 578 KB in round 1, and 158 KB in each of seven rounds after a reboot | Routes as changes; estimates by columns; turns | 22 KB for a mend; 410 KB for the first; 32 gateways a round |

Telling early was not extended to few gateways. Their station waits for every sensor anyway, and a query that is planned without a late branch may need another.

## The first three runs

They took 63, 38 and 72 core-hours. The seeds were 61, 73 and 83, and the planner and the firmware changed in between, so few differences have one cause. No verdict was wrong.

| | 28 machines | 28 machines | 45 machines |
|---|---|---|---|
| rounds | 33 | 19 | 22 |
| `incomplete` from cold | 5 | 2 | 0 |
| saved, median after round 1 | 11.0 s | 14.0 s | 12.8 s |
| the leader's death | 12.1 s | 14.4 s | 14.7 s |
| live meshes left out as all stations lost power | 281 | 75 | 0 |
| a station's peak memory | 543 MB | 533 MB | 595 MB |

- **The cold start fed itself.** Each round waited for a pass that the census had cut off, so its plan went nowhere. Meshes without a plan are now asked the plan.
- **A loss of power closes no connection,** and a quiet host has a beat only every 30 s. The kernel now probes every 4 s. The first try set only the idle time, so a probe that was lost came again after 75 s.
  An outage of 45 s in the first run cost the one round that lay wholly within it, which was refused.
- **After a relay's reboot, up to half of its mesh is 2 to 4 s late, for about five rounds.** The first run left over 1,000 sensors out of 13 rounds in 28 for that. The verdict now waits until 13.8 s.
  That costs about 2 s of the median, and is in vain about half of the time. It was kept, as half a span unwatched for minutes is worse.
- **A large site's history was one round too short to show any drift,** so plans wore out: two second queries in 46 rounds of models, and none with twelve rounds kept. A test of the crowds' edges added nothing.
- **A straggler whose first Answer was a mending one never got the query.** Among 10,000 models that left rounds 1 to 3 `incomplete`, and none after the change. It came after the third run.

## The fourth run

It took 78 core-hours with the 10,000 models beside it, on seed 101, at "Let stand-ins repeat their last Answer to a station that connects".
The firmware had changed too, so only the memory has one cause: [deposits are on disk](ten-thousand-gateways.md#deposits-and-deputies).

| | third | fourth |
|---|---|---|
| cold rounds | 3, of 20 to 22 s | 1, of 18.8 s |
| later rounds, median and worst | 12.6 and 20.8 s | 12.8 and 16.8 s |
| later rounds with a second query | 1 | 0 |
| the loss of power | 26.7 s, `incomplete` | 23.4 s, exact, with every live mesh |
| the busiest station's CPU-s a round | 1.8 | 1.6 |
| its peak memory | 595 MB | 359 MB |
| the most sensors that live meshes lacked | 1,818 | 6,086 |

- **The loss of power proves less than it seems.** That round needed no second query, and there would have been no time for one. The stations took 5 s to start,
  the pair formed at 20 s, and the last host was back at the leader at 20.6 s. Under the old rule the verdict would have waited until 27.3 s.
- **Deputies set the median.** It was 10.4 s until the hosts died. For three or four rounds after that, two of the ten deputies lacked nearly all their own sensors at 11.4 s.
  They mostly had them by 13 s. From round 10 on, branches behind rebooted relays were as late.
- **The worst round also lost a mesh.** In those deputies' first round the sensors came only at 16.7 and 16.9 s. Together they were over a thousandth of the site, so the verdict waited.
  Once the first had come, the second's 5,993 were just under a thousandth, and the verdict went without them.

## What still misses

| target | now | what would be next |
|---|---|---|
| Median 10 s | 12.8 s | Not waiting for branches would give about 11.5 s, as those meshes first answer then, and would leave out thousands of sensors in most rounds. So the cure is in the firmware: a trunk that gets round a rebooted relay within its pass, and a deputy that collects its own mesh first |
| Worst 15 s | 16.8 s, and about 20.8 with a second query | The same deputy. A trunk that could be called at 11.4 s would end a second query at 14.6 s. It was not built, as every relay would listen in every round for a query that comes in one of hundreds |
| 1.5 CPU-s a round | 1.6. With models it was 1.5, and 1.7 once they made deposits | The profile is flat: the desk takes 45%, the sockets 37% and the replica 15% |
