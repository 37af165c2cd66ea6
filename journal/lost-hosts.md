# When a paced host is lost

[The promise check](promise-check.md) found three faults in how stations and hosts meet again. None made a verdict
wrong.

## No gateway, no rounds

Only hosts with a gateway moved a station's clock. The bridge has one gateway, so while its host was away nothing
was delivered, though two hosts ran. At real time one round was served 77 s after its readings.

| who says that the round is over | outcome |
|---|---|
| The station's wall clock | Not built. It would refuse rounds that never passed, as time stands still while all hosts are down |
| Any host's slot clock, at any time | Not built. Nothing need hold back a host without a gateway, so it could end a round that a lagging gateway would still answer |
| The other hosts once no gateway's host is left, at the round's end | Not built. The record would be saved after its deadline |
| **The same, at the last call, 98% into the round** | At real time the refusal was served 29.43 s after the readings |

The last call leaves 0.6 s, and an idle host reports once a second. So while no gateway is up, the station names
that slot and each host reports on reaching it. A gateway that returns before then is still asked.

A failover takes up to 2.1 s, so one in those 0.6 s would have made the refusal late. It now comes at 90%. The price is
a refusal in place of a verdict if a cut-off gateway is back in the 2.4 s between.

## Catching up, or rebooting

A paused host used to simulate up to 20 missed rounds, alone. Their Answers were saved as if on time; now those
rounds are already refused. But where a mesh is cut across hosts, its gateway also learns that every sensor
across the border is dead, and calls them ever more rarely.

Both ways were run in the fault simulation's one-process cluster, on sites of 6,000 sensors (commit ca6bc6d,
seed 2, one run each). Each cell is **catching up / rebooting**. First, the rounds after the return that lacked over 1%
of all sensors:

| the paused host | 2.5 rounds | 3.5 | 4.5 | 6 | 12 |
|---|---|---|---|---|---|
| bridge, middle of three, with the gateway | 2 / 2 | 7 / 3 | 6 / 4 | 13 / 7 | 20 or more / 10 |
| bridge, an end | 1 / 1 | 3 / 3 | 3 / 4 | 7 / 4 | 14 / 7 |
| `drift` on five hosts, the first | 1 / 0 | 2 / 2 | 3 / 2 | 8 / 4 | 12 / 7 |
| the same, the middle | 0 / 0 | 2 / 2 | 3 / 2 | 12 / 4 | 9 / 4 |
| `drift` on three hosts, with whole meshes | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 1 |

Then the readings missed after the return, in thousands:

| the paused host | 2.5 rounds | 3.5 | 4.5 | 6 | 12 |
|---|---|---|---|---|---|
| bridge, middle of three, with the gateway | 4.3 / 6.3 | 7.7 / 8.1 | 8.2 / 11.3 | 20.7 / 9.6 | 41.7 or more / 26.6 |
| bridge, an end | 0.1 / 2.1 | 2.6 / 4.1 | 2.7 / 4.5 | 4.7 / 4.6 | 12.0 / 5.0 |
| `drift` on five hosts, the first | 0.1 / 0.0 | 0.3 / 1.1 | 0.3 / 1.6 | 2.4 / 1.4 | 3.7 / 7.2 |
| the same, the middle | 0.1 / 0.0 | 0.3 / 0.9 | 0.4 / 1.3 | 2.0 / 1.6 | 3.2 / 1.8 |
| `drift` on three hosts, with whole meshes | 0.0 / 0.0 | 0.0 / 0.0 | 0.0 / 0.0 | 0.0 / 0.0 | 0.0 / 2.0 |

**A host reboots beyond five rounds.** On cut meshes, catching up missed fewer readings in 10 of 12 pauses up to 4.5
rounds, and rebooting in 7 of 8 longer ones. The turn comes soon after sensors lose the clock, at four rounds.
Catching up takes no time in this simulation, which flatters it: a real host at speed 6, on a busy machine, took
four more rounds over six. Whole meshes lose at most one round by a reboot, so they get no rule of their own.

The lag must also exceed 5 s of wall time. At a high speed five rounds can pass during the reboot itself, which
would then call for the next.

With real processes (the bridge, `middle_host`, speed 6, seed 41), 1,718 sensors still lacked 30 rounds after a
pause of six, on a busier machine. With the reboot, 99% were back in the eighth round, and no rule was broken.

Gateways then learnt to leave a region that is out as it is (3fdf944), so both ways were measured again at bf26b0a.
In the simulation the reboot's lead was gone. Over the eight longer pauses on cut meshes it missed 55,500 readings in
45 poor rounds, against 52,300 in 44, and it won only three, all on the bridge. Catching up won 11 of the 12 shorter
ones. Real processes still favour the reboot, so the limit stays. On the bridge at speed 6, run side by side, once:

| the gateway's host paused for | rounds until 99% were back, catching up | rebooting |
|---|---|---|
| 6 rounds | 13 | 9 |
| 12 rounds | over 16 | 11 |

Tried and dropped, on seed 1 and before that change:

- **Catching up with the gateway switched off.** On `drift` it missed the fewest readings in four of six pauses. On
  the bridge it missed more than a reboot in all three, and it would be a third way to come back.
- **Rebooting from the flash as it was before the pause.** The result was the same in all eight runs.

A small mesh gains nothing. With 60 sensors on three hosts, after a pause of about six rounds, all were back after 10,
8 and 15 rounds with a reboot, and after 8, 7 and 15 without. The test first allowed nine rounds for that, on a
guess, and failed. It now allows the promise check's 30.

## The first verdict after all stations were down

It sometimes lacked one gateway's mesh. The code allowed two ways to that, and the records cannot tell which it was:

- A station judged a round that had passed as soon as one host reported a later slot. If it had lost all its hosts,
  as in a pause, it did not even expect the others for the current round.
- Each gateway repeats only its latest Answer to a station that connects. Early in a round some have moved on, and
  the round before was judged from the rest. Waiting does not help with this.

A station that had no host now waits up to 3 s for those with gateways, and drops the repeated Answers of rounds
that have passed. Such a round is refused, as all others of the outage are. Keeping two rounds at each gateway would
only move the edge by one round.

In one run of `outages` on `drift`, the five rounds with all stations dead were refused and the next was complete.
The round in which all stations were *paused* was still `incomplete`, and lacked one mesh. Answers that arrive
before the connections drop are kept, so probably the third had not come by then.

## A slow host was given up too soon

At six times real time on a busy machine, the promise check lost 89 sensors of the bridge for one round, with no
fault in force. Every one hung below a link that crosses from one host to another, and no connection had dropped.
That leaves one cause: a host had used up its patience with a neighbour, and played the next twig phase without it.

Patience was 5 s of waiting in a round, added up. After an outage, scanning sensors make hosts exchange a message
in every slot, so they wait for each other for most of a round, and that round took 6.5 s. The 5 s now count only
while a neighbour makes no progress. One that keeps going gets the 12 s that it gets at real time, where nothing
changes. Fourteen runs of that outage in one process, without hosts, had shown no such loss.

## Three ways to give up a healthy host

[Finding 15](promise-check.md) lost 1,651 sensors of host 0 in the round in which host 2 rebooted, with host 1 between
them. 46 replays had lost none, as they looked only at coverage, and a host that is given up costs sensors only if a
pass follows. This time I printed how long each host waited for each neighbour. The runs are the bridge on three real
hosts at real time, with host 2 restarted about 3 s into a round; one run each, at e2dfced.

| set-up | host 0 waited for host 1, in a quiet round | in the round of the return | host 1 for host 2 | host 2 for host 1 |
|---|---|---|---|---|
| As it is | 0.0 s | 0.7 s | 3.0 s | 0.3 s |
| Host 0's clock 0.03 s ahead | 4.7 to 9.0 s | 8.5 s | 2.9 s | 0.4 s |
| Host 0's clock 0.1 s ahead | 7.2 s to **given up** | **given up** | 5.9 s | 0.2 s |
| Everything on one core | 0.1 s | **given up** | **given up** | 11.8 s |

That showed three faults.

1. **Waiting on time used patience.** The host whose clock is ahead waits in nearly every slot. Now only waiting that
   leaves a host over a second late counts, and the third row's waits are all 0.0 s. Measuring patience by the lag
   alone was judged on paper: above real time the lag is capped at a round, so a slow host would never be given up.
2. **Giving up spread.** Host 0 ran out of patience with host 1 while host 1 waited for host 2. A host now tells its other
   neighbours when half its patience is gone, once a round, and they count afresh. Taking a host back sooner would not
   help, as the other has by then run past the slots in question.
3. **Two hosts waited for each other.** I took the last row for a want of CPU, and mended only the first two. The next
   run on one core still had both hosts waiting 11.5 s, and the new log line came 14 s into the round: too early for slow
   progress. A host's claim to be quiet lapses when its neighbour sends a frame. The sender counted frames that had
   been lost with the connection, and the receiver did not. So one awaited a promise that the other saw no need to make.
   Hosts already say which frame they last had when they meet, and the sender now takes that as its own count.

The third fits finding 15: a return in the busy part of a round, a stall of 12 s, and host 0 given up with host 2. The
record has no waits, so that is an inference. Four more runs on one core did not meet the stall, even before its fix.

The fault simulation had met it all along, but a given-up host breaks no verdict. It now fails any run in which two
hosts await each other with nothing on the wire. With three hosts and two cluster faults a round, 65 of 300 seeds
failed before the fix and none after it. `lost_frames_counted` plants it again.

## A slot lived twice

Seed 101301 of the fault simulation, one of 4,000 at 1d4bb07, had a round whose counts held a sensor that the
gateway listed as unreached. A station refuses such a round when the totals differ, but two errors could cancel.

A host of a cut mesh had been killed and restarted within round 0, the one case in which a host starts with the
clock. It replayed slots whose frames its neighbours had already used. A trunk node took a call's "confirmed" to mean
the roll of its second life, while its parent held that of the first, and sent only changes from then on. Reports of
changed values could go wrong in the same way, and no total would show that. A real radio cannot do this, so the
fault was in the simulated world, not in the protocol.

Only the last option was built. The others were judged on paper.

| option | against |
|---|---|
| A checksum of the covered sensors in each summary | Costs bytes in every round, is only probably right, and does not see a wrong value |
| Confirm a roll only after a receipt, or name the pass that is confirmed | Mends rolls, and leaves reports of changes open |
| Boot no earlier than the wall clock allows | A paused or fast neighbour leaves no sound bound |
| Neighbours drop a restarted host's frames for a while | Its own nodes still take silence for loss, and "a while" has no bound either |
| **Neighbours say the last slot that they heard, and the host boots after it** | One message a connection, and a new wire version |

The simulation now fails any run in which a frame crosses from a slot already lived. With three hosts and frequent
cluster faults, that happened in 52 of 200 seeds before the change and in none after it. So the cause was common, and
only its effect was rare. `replayed_slots` plants it again. A sensor also no longer takes "confirmed" from a caller
that was not its parent, which closes the same gap after a reboot.
