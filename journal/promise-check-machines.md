# The promise check of a15c988 on separate machines

By an author who wrote none of the product. Each run was made once, and judged by the checkers of a15c988 and 4d0b68a,
which agreed. **Eleven runs passed, and one failed the rule for rejoining.** No verdict was wrong, and none was changed,
repeated or lost. [The earlier checks](promise-check.md) have the numbered findings.

Each series had seven EPYC VMs of its own: three for stations and three for hosts, of 2 cores, and one of 4 for the
recorders, which no fault touched. Its four runs shared them. Their speeds may differ. The sites have 400 rounds and the
seeds 8301 (`drift`, `loans`), 8303 (`faults`) and 8304 (the bridge). `loans` is `drift` with the middle gateway off
from round 6 to 31 and from 45 to 95.

| series | site | speed | seed | faults | rounds | breaches |
|---|---|---|---|---|---|---|
| first | `drift` | 1 | 8321 | 16 | 48 | none |
| first | `drift` | 6 | 8322 | 16 | 285 | none |
| first | `drift`, no spare | 3 | 8323 | 15 | 143 | none |
| first | bridge | 1 | 8324 | 16 | 48 | none |
| second | `drift` with `cut_across` | 1 | 8325 | 5 | 22 | none |
| second | `loans` | 6 | 8326 | 5 | 136 | **the rule for rejoining** |
| second | `faults` | 6 | 8327 | 5 | 135 | none |
| second | bridge | 1 | 8328 | 5 | 22 | none |
| third | bridge, four runs | 1 | 8329 to 8332 | 5 each | 48 each | none |

| series | faults: second at which each began (its length) |
|---|---|
| first, stations | a cut off 130, b 168 (20); a unheard 206, b deaf 244 (20); a without power 282, b 322 (15); a cut off from the hosts 362 (35); c without power 415 (15); b's disk full 455 (25); all cut apart 500 (25); all without power 547 (95); two stations' and two hosts' clocks 400 days out 691 (35) |
| first, hosts | Host 1 cut off 747 (75); host 2 without power 902 (70); host 0 unheard 1083 (70); every machine without power 1258 (12) |
| second | Host 0 without power 12 (1); a unheard 157 (20); host 2 without power 218, host 1 400 (1); b without power 481 (15) |
| third | Host 0 or 2, which have no gateway, killed 21 s into rounds 4, 12, 20, 28 and 36. It was started early in the third round after that, or with 8332 in the next |

As before, the fixed pair's full disk is `free`, and the second series' restarts carry no `sensors`. Nor do those of 8332.

## Results

There were 1,031 rounds under 103 faults, 147,923 confirmed acknowledgements and 152,220 webhook deliveries. 42 rounds
were `refused`. One was `incomplete`, the first verdict after the fixed pair lost power. 120 steady rounds sent at most
13.6% of raw. Every store passed `oddspan verify`. No station's or host's log had a traceback or "is too slow".

| until saving resumed | real time: trials, median, worst | faster: the same |
|---|---|---|
| The leader's disk fills | 2, 0.23 s, 0.23 s | 1, 0.22 s |
| The leader loses power | 6, 1.54 s, 1.59 s | 4, 1.56 s, 1.61 s |
| The leader is cut off | 3, 1.54 s, 1.58 s | 2, 1.54 s, 1.55 s |
| The leader is cut off one way | 6, 1.56 s, 2.04 s | 4, 1.56 s, 1.99 s |
| The leader is cut off from the hosts alone | 2, 0.21 s, 0.22 s | 2, 0.24 s, 0.25 s |
| Another station is cut off or loses power | 3, 0.23 s, 0.23 s | 1, 0.25 s |
| The stations that a pair lacked are started, four to a machine | 4, 4.6 s, 5.6 s | 6, 4.2 s, 4.9 s |
| A partition that broke a pair ends | 2, 0.4 s, 0.6 s | 6, 0.8 s, 1.2 s |

99% of all sensors were reached 2, 4, 4 and 5 rounds after every host restarted. A host that restarted within a second
rejoined in 1 to 4 rounds if its gateway had power (11 trials, median 2).

| one host lost for 70 s or so | whole meshes | the bridge |
|---|---|---|
| losses | 9 | 18 |
| most of the other hosts' sensors unreached meanwhile | 0 | 109; all, if it held the gateway |
| slowest round meanwhile, at real time | 8.5 s | 12.2 s; 27.1 s for a refusal |
| rounds until 99% were reached: median, worst | 1, 2 | 3, 4 |
| most sensors that dropped out in a round after its return, or of other hosts in that round | 0 | 0 |
| slowest verdict after its return | 17.9 s | 10.6 s |

**Finding 15 did not recur.** On the bridge, a host without a gateway returned from such a loss 17 times, 0.8 to 5.0 s
into a round. No sensor of another host dropped out in that round or the next two. One was the finding's own case: host 2
rebooted 3.2 s into a round, after the same earlier faults.

Over 60 sensors of healthy hosts dropped out only in the first round of a loss:

| cause | rounds | sensors |
|---|---|---|
| Host 0 of the bridge was lost | 11 | 90 to 109 |
| A host of cut `drift` restarted | 2 | 231 and 190 |
| The host with the bridge's gateway was lost | 2 | all; `refused` |
| All stations were down | 4 | all; `refused` |
| The site's events turned a gateway off | 2 | its 1,956, and one more |

## The failed run: rebooted sensors come back slowly to a returning gateway

On `loans`, host 1 restarted in round 79, and 99% of its sensors were reached 38 rounds later. The rule allows 30. The
restart had been moved from round 67 before the run, so that the gateway was off for only 16 of those rounds. So the
scenario explains less than last time. When the gateway returned in round 95, 1,119 sensors lacked. That stood nearly
still until round 103, and then fell by about 100 a round. 99% of all were reached **21 rounds after the gateway's
return**, where the documents give 4 at worst for that, and 3 to 9 for its mesh. They promise no time. Every round was
exact and listed its missing sensors. The first hand-back took 6 rounds, and lost at most 22 sensors in one.

It needs no cluster, and is not new. With `oddspan run` on the same site and seed, and events that turn off all of
host 1's sensors for 10 s:

| rounds from the gateway's return until 99% | a15c988 | 8089964 |
|---|---|---|
| no reboot | 0 | 0 |
| reboot in round 79 | 18 | 19 |
| reboot in round 90 | 24 | 25 |

The cause was not traced.

## Not checked

- What [the checker does not judge](../harness/promises/README.md#what-it-does-not-judge), but for the drop-outs above.
- Paused or killed stations, paused hosts, and old, empty or corrupt disks, on separate machines.
- Long losses of a host of cut `drift`. The third series killed processes, and cut no power.
- Deadlines above real time. At speed 6 a round lasts 5 s, and one was served 6.4 s after its readings.
- More than 6,000 sensors, slow or lossy networks, and mixed versions.

## The repeat on 6e5a005

The first and second series again, on the same sites and fourteen such VMs, each run once. The seeds were 8521 to 8528,
but `loans` kept 8326. The faults from the full disk on came 5 s later, and all stations were down for 104 s. A first
start was abandoned before any log existed. **All eight runs passed the checker, but one lost more coverage than promised.**

There were 853 rounds under 83 faults, 84,363 confirmed acknowledgements and 87,046 webhook deliveries. 45 rounds were
`refused`. One was `incomplete`: the bridge's round 0, in which a host restarted. 123 steady rounds sent at most 13.4%
of raw. Every store passed `oddspan verify`, and no log had a traceback. The worst failover took 2.17 s, with the leader
cut off one way. Saving resumed at most 4.0 s after stations were started, and 1.0 s after a partition ended.

**`loans` now passes.** Host 1 restarted in round 79 again, and 60 more rounds were recorded. It rejoined in 21 rounds,
in place of 38. 99% of all sensors were reached 4 rounds after the gateway's return, in place of 21.

**On `faults`, 472 sensors of host 1 dropped out for one round while host 2 restarted.** The meshes are whole, so 1% is
promised. Host 2 lost power 1.3 s before round 43, and rebooted 2.3 s into it, at speed 6. The verdict took 27.5 s by the
radio's clock. It was exact and listed them, and they were back in round 44. The checker does not judge that round, even
given `sensors`. The site's events kill S0002986, 24 m along from host 1's gateway, 15.3 s into that round, and the lost
sensors lie nearly all on one side of it. So a relay may have died in a round that ran long, but **the cause is not known**:

| same site and seed | trials | round 43's verdict | other hosts' sensors unreached |
|---|---|---|---|
| the run | 1 | 27.5 s | 477 |
| `oddspan run`, with and without events that turn host 2's nodes off | 3 | 11.0 s | 5 |
| seven machines, host 2 killed or without power at about that time; half without that death | 8 | 11.0 to 11.1 s | 5 |

Otherwise over 60 sensors of healthy hosts dropped out only for the causes listed above (cut `drift`: 231 and 193; the
bridge's host 0: 107), and once on the bridge in the round after host 0 had restarted in round 0 (81).

The product's author then compared the 472 with the first tree. They are S0002986 and nearly its whole subtree: 445 of
that subtree's 450, and 27 more. So the site's own event cost them, in a round that still had passes to make at 15.3 s.
Why it had, when the 11 replays were over at 11 s, was not traced.

## Beside the runs on one machine
Each run was made once, with the mesh's first protocol.

| | one machine | seven machines |
|---|---|---|
| hardware | A 32-core EPYC VM, at a load of 27 to 106 when sampled, with other work | EPYC VMs with 2 cores for each station and host, and 4 for the recorder. Their speeds may differ |
| runs | 15, side by side | 8, four to each seven machines |
| meshes | Whole on each host, and cut across hosts | The same |
| faults | Kills, pauses, failing writes; old, empty and corrupt disks; everything killed at once | Partitions, one-way too; power loss, everywhere too; hosts restarted within a second; full disks; clocks 400 days out |
| speeds | Real time, 5 and 6 times | Real time, 3 and 6 times |
| faults met | 130 | 83 |
| rounds | 1,243 | 853 |
| of those, `refused` and `incomplete` | 71 and 3 | 45 and 1 |
| acknowledgements confirmed | 65,424 | 84,363 |
| webhook deliveries | 68,497 | 87,046 |
| wrong, changed, repeated or lost rounds | 0 | 0 |
| runs that failed the checker | 0 | 0 |

## Times of both

These were measured with the mesh's first protocol, on AMD EPYC virtual machines.

### Failover

The longest time in which no station confirmed an acknowledgement, from the fault until its end.
Acknowledgements are saved by the same protocol as rounds, and come often enough to time it. Their spacing adds
about 0.2 s, or more under load.

| fault | where | real time: trials, median, worst | faster: trials, worst |
|---|---|---|---|
| The leader is killed | one machine | 3, 1.65 s, 1.65 s | 11, 1.69 s |
| The leader is paused | one machine | 3, 1.60 s, 1.69 s | 5, 1.75 s |
| The leader's writes fail, or its disk fills | both | 3, 0.24 s, 0.87 s | 2, 0.87 s |
| The leader loses power | seven | 6, 1.55 s, 1.59 s | 4, 1.56 s |
| The leader is cut off | seven | 4, 1.56 s, 1.58 s | 2, 1.53 s |
| The leader is cut off one way | seven | 6, 1.57 s, **2.17 s** | 4, 1.99 s |
| The leader is cut off from the hosts alone | seven | 2, 0.23 s, 0.25 s | 2, 0.27 s |
| Another station is killed, paused or cut off, or loses power or writes | both | 7, 0.41 s, 0.56 s | 15, 1.00 s |

All rounds around these 79 faults were exact. A station's return stopped saving for at most 0.90 s.

### Recovery

| after | until | trials | median | worst |
|---|---|---|---|---|
| Starting the stations that a pair lacked | saving | 30 | 3.9 s | 7.2 s |
| Ending the pause or partition that broke a pair | saving | 13 | 0.9 s | 2.3 s |
