# Scale runs: what each step showed

The plan was 8, 32, 200 and 1,000 one-core virtual machines, in real time, fixing what each step showed before the
next. [docs/scale.md](../docs/scale.md) has the latest figures, and at a9fb253 the method of these. The request for 1,000 machines was refused after 11 minutes,
with none started, and was not repeated. So the fixes below that are meant for 1,000 have run on one machine only.
[The first working version](first-working.md) was not run on separate machines, so there is no comparison with it here.

## The first runs

The machines and the method were those of the latest runs. The seeds were 1, 2 and 3.

| | 8 machines | 32 machines | 200 machines |
|---|---|---|---|
| sensors | 120,000 | 1,002,000 | 1,185,743 |
| gateways | 20 | 167 | 197 |
| hosts | 5, cut across meshes | 29, cut across meshes | 197, a whole mesh each |
| commit | 4a51b0b | be82121 | e7e7c51 |
| faults | none | none | 2 hosts never started; 2 hosts and the leader killed |
| rounds | 4 `complete` | 9 `complete`, 1 `partial` | 1 `incomplete`, 5 `partial` |
| least coverage | 1 | all but one sensor | 0.9797: every sensor of every live host |
| time to saved, median | 5.4 s | 7.0 s | 8.6 s |
| time to saved, round 0 | 16.4 s | 21.6 s | 29.0 s |
| time to saved, worst of the rest | 5.4 s | 12.9 s | 12.2 s |
| late rounds | 0 | 0 | 0 |
| wrong verdicts | 0 | 0 | 0 |
| a host's CPU over the run, median / most | 47 / 52 s | 100 / 122 s | 25 / 31 s |
| a host's peak memory, most | 411 MB | 581 MB | 194 MB |
| the busiest station's CPU a round, median / most | 1.0 / 1.1 s | 1.9 / 2.5 s | 3.6 / 3.8 s |
| a station's peak memory | 111 MB | 151 MB | 190 MB |

The kills came at the same moments as in the latest run, and that round was saved at 10.9 s. On 32 machines a host used
4.4 to 6.4 CPU-seconds a round in rounds 3 to 9, and equal shares took from 76 to 122 CPU-seconds in all.

The rehearsal of 6,000,000 sensors on 4b1b6f7, with seed 5, saved its 12 rounds in 10.0 s (median) and 21.9 s at
worst, none wrong. The busiest station used 4.5 CPU-seconds a round, 5.0 at most, and 801 MB.

## Time to judge

The station waited for a mending gateway until 98% of the round, which leaves 0.6 s. With 1,000 stand-in gateways a
round was served 0.9 to 1.8 s after the radio's verdict, and up to 8 s after it on a starved core. So one long
repair among 1,000 gateways would make the round late.

| option | result |
|---|---|
| An earlier last call for everybody | Not built: a site with one gateway would lose repairs for nothing |
| Measure the station's own delay | Not built: the conductor has no wall clock, and a new leader has no history |
| Set aside 4 ms for each gateway, up to a fifth of the round | Chosen (4a51b0b). 4 s at 1,000 gateways, nothing at three |

Every cut-off, and the count of passes that still fit, now works from that earlier end. No run on separate machines
waited as long as the last call, so only a unit test holds this. 4 s does not cover the starved core.

## Idle hosts were the station's main load

Judging was expected to be the bottleneck. A profile of a station that only listened to 1,000 stand-ins put two
thirds of its samples in the event loop, reading and writing small TLS messages. On virtual machines each packet
also pays for a tunnel.

| version | hosts | packets a second at a station | for each host | its machine's CPU |
|---|---|---|---|---|
| be82121: a report, its reply and two heartbeats a second | 29 | 275 | 7.8 | 7 to 13% |
| e7e7c51: heartbeats only on idle connections | 195 | about 640 | about 3.1 | 19 to 38% |

The figure for each host leaves out the stations' own traffic. At 195 hosts the station's process was under half of
its machine's load. Even the second row, taken five times, comes to about a whole core before any judging.

| option | result |
|---|---|
| A wired tier that merges counts | Not built: more processes that can fail, for messages that carry no counts |
| Stations with more cores | The event loop is one thread, so only the tunnel's part would move |
| A longer beat between hosts and stations, beyond 250 hosts | Chosen (5c240da): at most 250 idle reports a second |

In the rehearsal the busiest station's median CPU a round fell from 10.7 s to 5.9 s with both changes, on a machine
whose load varied. A later run, pinned and on a quieter machine, gave 4.5 s. The price is that with 1,000 hosts a
silent one is dropped after 12 to 13 s, not 3 to 4. The round's own cut-offs do not depend on that.

Reports also drive the station's slot clock, and every host has news at about the same moment. A plain timer from
the last report would bunch them, and the clock would move in 4 s steps. So each host has a fixed turn in the
period. The first version of that could round the wait for the next turn to nothing. Real clocks hid it, and the
fault simulation, whose clock stands still, caught it (4b1b6f7).

## Hosts that never start

Two of the 200 machines had broken links and never got the code, a fault that was not in the plan. The leader waited
its 30 s and started round 0 without them, but still expected their gateways' answers, until 60% of the round.

| | first answers | answers to the first query | saved | status |
|---|---|---|---|---|
| 195 of 197 hosts, e7e7c51 | 6.1 s | 26.7 s | 29.0 s | `incomplete` |
| 5 of 6 hosts on one machine, with the fix | | | 16.4 s | `partial` |

Round 1 then began without a plan, and took 12.2 s. Now a host that is not ready when the clock starts counts as down
until it reports.

## What was no bottleneck, or is left

- **Hosts.** With 5.8 meshes on a core, a host used 5.9 CPU-seconds a round (median). The work comes in a bunch at the
  start of a round, so first answers arrived up to 2.2 s after their slots. With one mesh the lag was at most 0.1 s.
- **Start-up** is most of a short run's CPU: about 30 s for a host with four meshes and a part of a fifth.
- **The cold round.** On 32 machines the answers to its second query came at 20 s (median), against 11 s for the
  first. On 8 machines the whole round took 16 s. The cause was not found. It is the round nearest to its deadline.
- **One slow gateway sets the round's time.** In round 9 on 32 machines, one of 167 won back 16 of 17 lost sensors, and
  the round was saved at 12.9 s, not 7. The more gateways there are, the more rounds will be like that.

## The repeat on 04f7f9a

The runs on 32 and 200 machines were repeated with fresh seeds, for six rounds each. The run on 8 was not.

| | first run | repeat |
|---|---|---|
| 32 machines: saved, median / round 0 | 7.0 / 21.6 s | 6.0 / 22.3 s |
| 32 machines: a station's peak memory | 151 MB | 178 MB |
| 200 machines: saved, median / round 0 | 8.6 / 29.0 s | 6.5 / 18.9 s |
| 200 machines: the round of the kills | 10.9 s | 7.2 s |
| 200 machines: the worst round after round 0 | 12.2 s | 19.4 s |
| 200 machines: the busiest station's CPU a round, most | 3.8 s | 7.2 s |

These are single runs on different processors, with different seeds and faults, so no difference can be put down to
the code. In particular every host started this time, so the repeat does not test the fix for those that never do.

- **A returning host slowed everybody's round.** Its rebooted gateway first answered without a plan, at 5.8 s, and
  with it at 10.5 s. Only then were all 196 gateways asked a second query, which they answered at 15.3 to 18.5 s. That
  round also had the station's 7.2 CPU-seconds. Whether it would have needed the second query without the return is
  not known.
- **The cold round on 32 machines is still slow.** The answers to its second query came at 20.6 s (median), against
  16.6 s on 200 machines. The cause is still not found.

## The faults on 200 machines, step by step
- **The kills** were SIGKILLs in round 2: the hosts 2 s into it, and the leader at 5.4 s, as the gateways' answers
  arrived. The other stations paired 1.5 s later, and saved that round at 7.2 s, exact for the live hosts.
- **The host that came back** was started 10 s into round 3, and all of its sensors were covered in round 4. That
  round took 19.4 s: the host's mesh had to be sent the plan, and then every gateway was asked a second query.
