# Where the time goes

The main job is a round, from the reading to the saved verdict.

## The questions for separate machines

1. With 1,000 fully simulated meshes, when have half, 90% and all of the hosts finished each phase, and what were the machines doing meanwhile?
2. Is every warm round saved within 15 s on the new firmware?
3. Does a true loss of power during a change of membership lose anything?

One machine cannot answer them. A mesh takes 400 MB and a third of a core, so 32 cores hold about 100. The model gateways that stand in for the others only replay the times that
the firmware once had, and a rehearsal with them says nothing of its tail. A killed process keeps its unsynced writes.

[Five meshes to a core lagged](thousand-meshes.md), so the smallest cluster for the first two has 42 machines of 8 cores and 3 of 2. The third needs five machines of one core.

The second run asks the same of the final firmware and log, on a cluster of the same size. It adds one question:

4. Where do stations of two cores break? The same 1,000 meshes are joined by 9,000 model gateways on five more machines, which makes the most that a site may have.

## The first table

This is 2c98d2ff. Times are seconds from the round's start. Each figure is the median over the rounds of one run.

### One bridge of 6,000 sensors

`python -m benchmarks.timing.mesh` played rounds 240 to 359 of the reference site `traffic` (seed 5101). A sensor has finished a phase with its last frame in it.

| phase | rounds of 120 | sensors in it | 50% | 90% | last | why the last were last |
|---|---|---|---|---|---|---|
| Cells | 120 | 5,989 | 0.58 | 1.38 | 4.17 | Lost frames. The second sweep waits 2.5 s on purpose, for fades to end |
| Backups | 120 | 98 | 4.96 | 5.80 | 6.23 | Lost frames again. The phase has its fixed time whether or not anybody needs it |
| Standing pass, with the fallback's first sweeps | 120 | 58 | 7.65 | 9.67 | 10.48 | The trunk's own pass is over at 8.75. The rest are strays in the fallback |
| Fallback, while the gateway waits | 77 | 43 | 10.69 | 11.57 | 13.59 | A fault: some sensor is missing |
| Calls | 5 | 50 | 17.89 | 18.65 | 18.85 | The plan left a doubt, and the trunk sleeps until the fallback is over |
| **The gateway has a reading** | 120 | 5,992 | **8.48** | **8.65** | **8.75** | Waiting for others: a summary leaves only when its branch is in |
| Decision | 120 | | | | **14.86** | See below. The slowest 1% took 18.93 |
| Save | | | | | 0.08 more | Two synced writes, with real stations on a busy machine |

| the verdict waited for | rounds | decided |
|---|---|---|
| A missing sensor, in vain | 62 | 14.86 |
| Nobody, only the timetable | 41 | 8.80 |
| A few readings that came by the fallback | 12 | 12.48 |
| A call | 5 | 18.93 |

Until the gateway has 90% of the readings, a radio sends in 0.15% of the slots, receives in 0.24%, listens in vain in 0.54% and sleeps until its slot in 99.07%. The busiest is on in 6.3%.

**The limit is 0.15 s.** That is the furthest sensor's best way at one try a slot, with the summary's frames following each other. The frames that were really sent could be done in **1.12 s**, if each
waited only for the earlier frames of its sender and its hearers. So a round takes 8 to 13 times what its own frames need, and the sensors mostly wait.

### A thousand meshes

`python -m benchmarks.timing.cluster` read rounds 5 to 17 of a run of `benchmarks.scale` (seed 7301, 77 core-hours). Ten hosts were killed in round 7 and the leader in round 11, and all stations lost power just after
round 15's verdict. The machines were virtual EPYCs, whose speeds can differ by a factor of two. Their traffic went through tunnels that use their cores.

| phase | of | 50% | 90% | last | last in the worst round |
|---|---|---|---|---|---|
| A gateway's first Answer, by the radio's clock | 990 | 8.02 | 8.39 | 11.36 | 11.36 |
| Its host sends that | 990 | 8.04 | 8.42 | 11.38 | 11.39 |
| The leader has read it | 990 | 8.18 | 8.60 | 11.42 | 12.32 |
| The leader has the Answer that counts | 990 | 8.18 | 8.60 | 13.12 | 16.69 |
| It stops waiting | 1 | | | 13.42 | 20.16 |
| It has decided | 1 | | | 13.46 | 20.20 |
| A station has saved the round | 3 | 13.52 | 13.53 | 13.53 | 20.23 |
| **A station's client has it** | 3 | **13.57** | 13.59 | 13.60 | **20.25** |
| A host has its Finish | 990 | 13.75 | 13.76 | 13.78 | 20.66 |

| until 90% of the Answers are in | computing | sending | disk | queued for a core | waiting | for |
|---|---|---|---|---|---|---|
| A host | 15.5% | 0.7% | 0.8% | 15.4% | 67.6% | The radio's clock, and its neighbours |
| The leader | 6.8% | 1.9% | 0.03% | 1.4% | 89.9% | Answers |
| Another station | 5.9% | 1.9% | 0.02% | 1.4% | 90.8% | Answers |

Computing and sending are CPU time, the latter inside the transport's encoding, TLS and socket calls. Disk is the wall time of synced writes, and the queue is the kernel's figure.

**The limit is 8.1 s with this timetable,** which is the usual mesh's 8.0 s, a crossing of 1 ms, 0.04 s of judging and two synced writes. With the radio's own limit it would be 0.25 s.
The run took 1.7 times the first. Its long tail is 5.0 s, of which the stations' own work is 0.15 s, and their reading in batches about as much again.

| why the last were last | rounds | served |
|---|---|---|
| A fault: a branch behind a rebooted relay, or a deputy with two meshes | 5 to 12, 14, 15 | 12.1 to 13.9, and 16.9 when deputies first served |
| Two or three meshes needed a pass for the standing plan, which cannot begin before 16.6 s | 13, 16, 18 | 20.0 to 20.4 |
| A slow standing pass | 17 | 11.1 |
| Busy hosts. A census costs a mesh 5.5 CPU-seconds a round in place of 1.9, so they lagged by 5 to 10 s | 1 to 4 | 18.3 to 25.7. Round 1 lacked 252 meshes |

No verdict was wrong, late or `incomplete`. **Not every warm round was saved within 15 s:** four of rounds 5 to 20 were not.

### Single requests

`python -m benchmarks.timing.requests` asked the leader of those 6,000,000 sensors during rounds 18 to 20. Each figure is in milliseconds, from 30 to 80 requests, so the slowest 1% is about the worst.

| request | one client: typical | slowest 1% | 32 clients: typical | slowest 1% |
|---|---|---|---|---|
| `/api/status` | 4 | 44 | 68 | 668 |
| A round | 4 | 25 | 30 | 308 |
| `/api/alarms` | 17 | 30 | 1,183 | 2,683 |
| A sensor's trend | 38 | 94 | 841 | 3,433 |
| An action | 74 | 165 | 1,479 | 3,393 |
| `/api/health` | 213 | 510 | 2,635 | 4,948 |
| `/metrics` | 218 | 504 | 13,878 | 20,561 |

For one bridge of 6,000 sensors with a model gateway, on a busy machine, one client's typical request took 5 to 22 ms, and the slowest 1% 10 to 34. An action took 69 and 98. That was after the changes below.

## Losing power amid a change of membership

`benchmarks.power_loss` ran for 23 minutes on five machines (2 core-hours), with two rounds a second and an operator at each station. The stations started 147 times, nearly always after a cut that dropped their unsynced writes.
The membership changed 37 times, and once a station was replaced. A change takes milliseconds, so 9 times a station froze just before writing one, and 11 times just after, until the next cut.
**Nothing was lost:** each of the three last members held all 2,713 rounds that had been served and all 11,178 actions that had been confirmed, and no round had two forms.

## What was changed

The stations compute for a tenth of the time, and the verdict waits for the slowest mesh. So none of these changes moves the median round. They are the largest things that the tables showed outside the firmware.

| found | change | by itself |
|---|---|---|
| A paced host took 1.9 CPU-seconds for a round that takes 0.8 in one piece. It woke for each slot, and so did its neighbours | It simulates in strides of ten slots, which end at the same moments on all hosts | 1.53, 1.59 and 1.96 against 2.15, 2.20 and 2.47 |
| The 31 Answers of a round that carry a deposit of 410 KB arrived 1 to 1.7 s late. A station reads in batches every 0.2 s, and each moved only what the kernel's buffers held | A connection leaves the batches while a long message is under way, in either direction | Held by a test only. On one machine the buffers hold a whole deposit, and the last Answer took 0.3 to 0.4 s before and after |
| `/api/health` and `/metrics` merged all hosts' reports for each request, and held up every other route | One merging serves until a report changes | A merging takes 115 ms for 1,000 hosts. The load of 32 clients was not timed again |

The first row is `benchmarks.scale_rehearsal --spans 1000 --real 8 --rounds 6 --seed 7303`, over rounds 4 and 5, three times in turn on an idle 32-core EPYC. Its rounds were served after 9.2 to 9.4 s with the changes,
and 9.3 to 9.4 without. Those runs should have timed the clients too, but the clients had failed at their start, and the benchmark did not say so. It now does.

| tried | result | kept |
|---|---|---|
| Longer sleeps for a host, without strides | 1.8 CPU-seconds at 50 ms and 1.6 at 200 ms, against 2.0. A neighbour's message still wakes it | No |
| [The census's two loops compiled](patches/compiled-census.patch) | A census takes 13% less, side by side on one core. The rest is waiting for memory | No: hosts would still lag |
| The same loops rewritten in plain Python | Nothing | No |

## At the limits

`benchmarks.station_rounds` gave 1,000 model gateways more outliers, with `--k 1000`. Each is one run of eight rounds, and every verdict was right.

| `--threshold-factor` | outliers a round | the station's CPU-seconds | decided, median and worst after round 1 | round 0 |
|---|---|---|---|---|
| 0.25 | 620 | 0.3 | 9.1 and 13.8 s | 14.9 s |
| 0.05 | 12,800 | 0.9 | 9.8 and 20.5 s | `incomplete`, after 10.7 CPU-seconds of the station's |

## What stood in the way after the first run

- **The timetable.** A radio sleeps through 99% of the time before the verdict, because each phase has room for its retries whether or not they come. Closing up would mean listening, and charge matters more than seconds.
- **One missing sensor costs a bridge 6 s,** in half of all rounds. Not waiting would have left readings out of the 12 rounds in 120 in which the fallback brought some.
- **No pass begins before 16.6 s,** so any pass ends at 20 s. That is most of the misses of 15 s.
- **Why those passes were needed is not traced.** The two or three gateways were asked a single query, which points at an older plan, and each had been slow in the round before. But two such meshes, played alone,
  took all 40 new plans that they were sent. The stations' records now hold each Answer's plan, so the next run will tell.
- **Simulated hosts need two meshes a core or fewer in a census.** With three, the leader gave up on 252 of them at 21.2 s, and the last would have come by 24.5. It keeps that time for a pass. Real gateways do not lag so.

## Why two or three meshes had an older plan

A mesh that had been late in the first run was played alone, with a new plan in every round and a trace of each final call. One round showed it.

| found | cause | change | by itself |
|---|---|---|---|
| Three of the four slow rounds: a mesh answered an older plan | A gateway holds a plan back if twice its last report's lateness would not fit the round. A report that comes by the fallback is always 7 s late, though the trunk is quick. Alone that costs nothing, as the station follows the mesh. In a fleet the others take the plan, and the station must ask this mesh again | Among more than 50 gateways, none holds a plan back | In the second run all 990 meshes held the same plan in every round from 6 on, through four changes |
| The fourth: a deputy's first round took 16.9 s | Its own mesh was in at 13.3 s. It told of branches only once it lacked next to nobody, and its adopted mesh never came | It tells whenever a sixtieth of its sensors have come | 14.0 s for that round, on another seed. In the test, 14.4 s against 18.0 |

The first guess had been a rebooted relay. None of those meshes had one in that round. To leave the fallback's reports out of the lateness would be the plainer rule. It was not built, as it changes what a lone
mesh does in fades, which needs days on rough sites to judge. Sites with 50 gateways or fewer play as before.

## The second table

This is the final firmware, at "Kill the leader only once the snapshot's command has its confirmation", on seed 7401. The cluster took 192 core-hours for all three tests. The figures are medians over rounds 6 to 27.
Ten hosts were killed in round 7 and the leader in round 11, and all stations lost power just after round 22's verdict. The table of one bridge was not made again.

| phase | of | 50% | 90% | last | last in the worst round |
|---|---|---|---|---|---|
| A gateway's first Answer, by the radio's clock | 990 | 7.99 | 8.25 | 11.36 | 11.45 |
| Its host sends that | 990 | 8.14 | 9.14 | 11.46 | 17.63 |
| The leader has read it | 990 | 8.30 | 9.29 | 11.62 | 17.44 |
| The leader has the Answer that counts | 990 | 8.30 | 9.32 | 13.17 | 21.43 |
| It stops waiting | 1 | | | 13.66 | 21.43 |
| It has decided | 1 | | | 13.82 | 23.26 |
| A station has saved the round | 2 or 3 | 13.86 | 13.87 | 13.87 | 23.35 |
| **A station's client has it** | 2 or 3 | **13.91** | 13.93 | 13.94 | **23.46** |
| A host has its Finish | 990 | 13.95 | 13.97 | 13.98 | 23.47 |

| until 90% of the Answers are in | computing | sending | disk | queued for a core | waiting | for |
|---|---|---|---|---|---|---|
| A host | 15.3% | 0.6% | 0.7% | 17.5% | 65.9% | The radio's clock, and its neighbours |
| The leader | 8.8% | 2.9% | 0.00% | 2.3% | 86.1% | Answers |
| Another station | 7.7% | 2.9% | 0.00% | 2.4% | 86.9% | Answers |

The limit is still 8.1 s, so the run took 1.7 times that. Its long tail is 4.6 s.

| why the last were last | rounds | served |
|---|---|---|
| A late branch, or a slow standing pass | 16 of the 22 | 10.6 to 14.1 |
| A second query, for 14, 990 and 24 meshes | 12, 18, 26 | 22.2, 23.4 and 20.2 |
| Slower machines, which lagged by up to 5.5, 7.2 and 9.6 s. In round 20 each gateway planned its first measured schedule, at 5.8 CPU-seconds a mesh in place of 2 | 13, 21, 25 | 14.4, 15.1 and 17.6 |
| Busy hosts. A census now costs a mesh 7.2 CPU-seconds a round, against 5.5 in the first run, so the usual host lagged by 11 to 15 s | 0 to 5 | 21.6 to 26.3 |

**So not every warm round is saved within 15 s: five of 22 were not,** or six of 23 if round 5 counts, as it did in the first run. Both causes of the first run have gone, and the share is about the same.
No verdict was wrong or late. **Rounds 0, 2 and 3 were `incomplete`, which none had been in the first run.** Rounds 2 to 4 lacked up to a quarter of the meshes. Whether hosts that keep time would have
decided them all was not tried. Three meshes to a core were chosen to match the first run, and that was too many for the first rounds.

### Power losses, again

`benchmarks.power_loss` ran for 16 minutes beside it. The stations started 75 times, and the membership changed 29 times, with one station replaced. A station froze 8 times just before writing a change, and 9 times just after.
**Nothing was lost:** each of the three last members held all 1,842 rounds that had been served and all 11,477 confirmed actions, and no round had two forms.

### Ten thousand gateways

The same hosts and stations then ran 16 rounds with 9,000 models beside them, on seed 7402. No site may have more. The stations kept up, but no longer mostly wait.

| over all 16 rounds | computing | sending | queued for a core | waiting |
|---|---|---|---|---|
| The leader, until 90% of the Answers are in | 39% | 19% | 27% | 14% |
| The leader, from there until the round is served | 72% | 8% | 28% | 0% |
| Another station, until 90% | 32% | 17% | 25% | 27% |

A process has several threads, so a row can pass 100%. Rounds 7 to 15 were served after 14.5 to 17.7 s, but for one with a second query, at 25.8. No verdict was wrong or late. The pair changed once though no station had failed, in round 9, just after 100 hosts had died.
**What broke is the cold start.** Rounds 0 to 5 were `incomplete`. The models still answered the first plan in rounds 1 to 4, while the simulated meshes had a later one and lagged by up to 34 s, so rounds 2 to 4 left all of those out.
Why the models' plan did not change was not traced.

## What stands in the way now

- **A second query ends after 20 s,** as no pass begins before 16.6 s. Three of 22 rounds needed one, against none of 16 in the first run. The station changed its plan after two of them, which points at plans that wear out.
  Wider margins would cost every relay bytes in every round, and a trunk that can be called sooner would cost it listening. Charge matters more than these seconds.
- **A late branch holds the usual verdict until 13 s.** Among 1,000 meshes nearly every round has one. Not to wait would leave a thousand or more sensors out of most rounds.
- **The simulator is too slow for three meshes to a core** in a census and while the gateways plan. Real gateways each have their own processor.
