# Keeping hosts in step

A frame is heard, and acknowledged, in the slot in which it is sent, and its listener may send in the next. So
between two hosts the natural lookahead is one slot, and a round has 3,000.

Timings are from a 32-core virtual Xeon that other work kept at a load of 15 to 45. Message counts do not
depend on that.

## Promises and quiet claims

Messages a round, both ways, between the two hosts of a 12,000-sensor, two-gateway site (seed 72):

| design | messages |
|---|---|
| one for each half of each slot (not built; 2 × 2 × 3,000) | 12,000 |
| promises: only slots in which a border node is awake (commit dd22c42) | 2,380 |
| **promises and quiet claims** (commit 512bf19) | **740** |
| messages that carried a frame | 100 |

The guess was that promises alone would do, as border sensors are leaves that sleep for most of the round. But
each leaf also wakes eight times for its bells, at slots of its own, and a few hundred leaves fill nearly every
slot from 600 to 2,200. Each might hear something, so each host could promise only one listen ahead, while
neither had anything to say.

No unconditional promise can break that circle, as each host's answer depends on the other's. A quiet claim is
conditional: "none of my nodes sends before slot T unless your frames make it". It leaves the addressee out of
its own bound, as split horizon does in routing. On ten hosts with 60,000 sensors, 25 rounds fell from 411 to
280 CPU-seconds. Each of its three conditions was removed in turn, and each time the gossip test failed.

One bug got past the random tests. In the slot in which a gateway on a border began to WAIT, its host still
promised the next planned step, far ahead. The four-host test found it after a change in the firmware moved a
frame. The stand-in firmware of the random tests never used a wire. Now every border frame asserts the promise,
and 547 random meshes with outages, on all four protocols, gave the same result on one host and on 2 to 9.

## What limits ten hosts

The aim is five times as fast on ten hosts as on one. With 60,000 sensors (seed 71) a round took 6.3 s on one
host. On ten it took 1.9 s at a load of 40, and 1.54 and 1.66 s at a load of about 20: at best 4.1 times. It has
not been measured on an idle machine.

In the last of those runs a middle host spent each round as follows:

| | seconds |
|---|---|
| computing, against 0.55 for 6,000 sensors alone | 0.9 to 1.2 |
| waiting for neighbours in the first 400 slots | 0.35 to 0.9 |
| waiting for neighbours later | about 0.13 |
| waiting for the station | about 0.03 |

Sampling put only 14% of the computing in sockets, TLS and promises, so a faster transport would gain little.
The rest of the rise is unexplained; the mesh is bound by memory, which ten hosts share. The waiting is in the
slots where all hosts work, every slot is an exchange, and each takes as long as its busiest host. Letting a
host's interior run ahead of its border, by its distance in hops, would remove that. It is not built.

Half of that idea is built (commit 87b0bd4): a quiet claim adds each node's hops to the border. A middle host then
sends 934 messages a round in place of 1,232. The gain in time is within the noise: on an idle EPYC, 14 rounds took
25.3 to 28.1 s against 24.8 to 29.3. In slots 50 to 300 the border's own nodes are busy, and 330 messages fall in
slots 1,800 to 2,200, where their last bells end and the medium cannot know that they will only go to sleep.

As a model of an idle machine, the ten media were run in one process, each on a virtual clock that advanced by
its own CPU time, plus an assumed 60 µs to send or receive a message and 100 µs on the way. The critical path was
1.0 to 1.2 s a round.

## The station as one more neighbour

A waiting gateway must not pass a slot in which the station may have spoken. Blocking it until the station speaks
deadlocks: the station awaits another gateway, whose host awaits this one's border. So the station grants time:
it cannot speak before the latest clock among the gateways that it awaits, plus 5 slots. A host reports its clock
only when it is held up and the report could raise the grant. That is about 60 reports a round from each of ten
hosts.

The order in which Answers and outages reach the station is an accident of the wall clock. Rather than make the
conductor indifferent to it, each gateway has a queue, and the conductor gets one item from each awaited queue,
by slot. A gateway that comes back counts from the next round, so its return needs no place in that order.

## Paced hosts

The obvious rule, that a host behind the wall clock is late, is wrong. A round's work comes in its first three
simulated seconds, so all busy hosts are behind together, and would all drop each other. Lateness is therefore
judged by a dropped connection, or by the wall time spent waiting for one neighbour in one round.

A host that is behind has the opposite problem with the station: it would skip a gateway's whole wait in no time.
A fixed pause after each Answer fails when the station is waiting for another, slower host. So grants apply here
too, and beyond the grant a wait passes at real time. With 1,200 sensors cut across five hosts at `--speed 300`,
all 40 rounds were complete, and from round 1 on were decided after 3.27 to 3.34 s.

With three hosts at `--speed 10`, killing the leading station left the next round complete, decided after 4.3 s
in place of 3.3. Pausing a host delayed one round's saving by about 2 s, the wait for its connection to be
dropped. Heartbeats of the hosts' own could shorten that, but a gateway that computes for a second would then be
taken for dead.

A host that was paused for 13 s caught up by simulating, and its sensors were covered again in the next round
(1,157 of 1,200). After a restart, where every node reboots, the same mesh was still incomplete six rounds later.
So a host catches up after a short pause. [When a paced host is lost](lost-hosts.md) measures how short.
