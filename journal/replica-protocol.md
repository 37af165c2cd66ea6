# A log that does not trust its own disk

## The problem

A station may come back with an empty disk or an old one, and an old one looks healthy. Raft and Paxos assume
that a member remembers what it synced. The explorer shows the cost of that assumption in eight events: a and b
save a round, b is rolled back, and if b votes at once, the round is on one disk while every station claims to
be sound.

## What was chosen

**Every start is a recovery.** A station hears from all the others before it votes. It works because each fact
that matters was synced at two stations, by a leader before it proposed or by a candidate before it asked. The
price is availability: with one station down, restarting a second stops saving until the first is back.

**One message, which is the sender's whole state.** There are no requests, replies or retransmissions in the
rules. A beat that carries a higher term is a request for a vote, and the beat that comes back is the promise.
The rules are about 210 lines with no timer, so the explorer runs the real class, not a model of it. Timing
lives in another class that can only call `campaign` and `resign`. The price is that an unsaved proposal is
sent again with every beat.

**One proposal at a time, of many rounds.** The `rounds` table then holds only saved rounds and is never
truncated. With one round a proposal, the rules would need no trimming of half-learnt proposals, so both were
timed, on a week's backlog of 20,000 rounds (`benchmarks/replica_processes.py --backlog 20000 --batch N`):

| rounds in a proposal | time |
|---|---|
| 1 | 104.8 s |
| 128 | 2.2 s |

**Notes share the proposals but not the chain.** Two independent logs would need two of everything, and would
leave a note's place among the rounds open. One chain would make a round's digest depend on when somebody
acknowledged an alarm.

## Shortcuts that are wrong

Each is in `harness/log/planted.py`. The simulation's column is from seeds 20000 to 20199
(`benchmarks/replica_faults.py --planted`).

| planted bug | explorer | simulation, of 200 seeds |
|---|---|---|
| a follower skips the sync of a proposal | outside its model | 200 |
| a healthy-looking disk votes at once | found | 32 |
| catching up from one station is enough | found | 12 |
| catching up ignores unsaved proposals | found | 5 |
| a new leader ignores its voter's proposal | found | 2 |
| an answer from before the start counts | found | 1 |
| a follower saves what the leader proposes, as two of three now hold it | found | 1 |
| a proposal is dropped once its beginning is saved | found | 0 |

The last but one is the tempting one, as it would save a sync and a message. It fails when the leader proposes,
is wiped and catches up while its proposal is still on the wire.

The table is also the case for owning an explorer. It found each of its seven in under 2 s. Random faults missed
one altogether and three nearly, though their checker counts copies on disks and does not wait for a round to
change.

## What the checks do not reach

- A promise must echo the campaign as well as the start. The counterexample needs two wiped disks in turn and
  two held messages, and one of each is already 6.1 million states. It was found on paper, and only
  `test_a_promise_made_to_an_earlier_start_elects_nobody` holds it.
- Two losses at once break the promise, as the explorer confirms. Stations stop by themselves only if both
  losses are visible, which is why a backup is marked as old when it is made.

## The timeout

On 2 cores beside 8 busy processes, killing the leader 20 times (`--busy 8 --silence S`):

| silence | median | worst | needless elections in 60 quiet spells of 1 to 2 s |
|---|---|---|---|
| 0.3 s | 0.30 s | 0.42 s | 0 |
| 0.5 s | 0.52 s | 0.77 s | 0 |
| 1.5 s | 1.59 s | 1.77 s | 0 |

The guess was that the short ones would flap under load. They did not, so these numbers do not justify 1.5 s.
It stays because the benchmark has no mesh, no HTTP clients and no lost TCP segments, and because a second is
worth little in a round of 30 s. A fixed timeout of any length fails on a disk whose sync outlasts it, as each
vote then looks like a death. So a beat says how long its sender's writes take, and peers wait three times that.

## Denying what may be saved elsewhere

The promise check paused a leader, and sent it acknowledgements of alarms that rose meanwhile. On resuming it answered
404 to 32 of them. `serving` only says that a station caught up after its start, and `saving` is as stale as the rest.

| option | verdict |
|---|---|
| 503 for an id from a round that the station has not seen | A mistyped id then gets 503 everywhere, for as long as it lies ahead |
| Wait out the silence timeout, and trust `saving` | Another pause, or a long catch-up, gives the wrong answer again |
| Save an empty note as a barrier | Right, but each 404 would cost syncs and a place in the log for ever |
| Poll one voter through the beats | Chosen: one round trip, no write, and no timing in the argument |

Only the last was built. Empty pages are not polled: a reader pages until one comes, and must be able to finish at the
last station that is up.

## Mistakes

A chunk was at first taken only from a peer that had been heard lately. On a slow link the beats queue behind
the chunk, so the peer is given up just before the chunk arrives, every time. The fake network has no bandwidth
and could not show this. It was found by reading, and has a test.

An idle station synced at every tick, because the check for "nothing changed" compared an empty list with an
empty tuple. Every test of safety and recovery passed, and the CPU use of a real process gave it away. A test
now counts the syncs. The figures above were taken again afterwards; before, the worst failover was 2.28 s.

## Failover, measured

One run each, on a 32-core Xeon virtual machine with Python 3.11 and SQLite 3.40. Other work kept its load average
at 9 to 45, and at 45 to 78 in the run on 2 cores. The stations are three processes with real stores and TLS on
loopback, without a mesh or HTTP.

The longest time in which nothing was saved, median / worst of 20 trials, with a round every 0.1 s.

| fault | as it is | on 2 cores beside 8 busy processes |
|---|---|---|
| the leader is killed | 1.46 / 1.56 s | 1.56 / 1.63 s |
| the leader is paused | 1.46 / 2.14 s | 1.54 / 1.63 s |
| its partner is killed | 0.12 / 0.14 s | 0.16 / 0.18 s |

A week of pending rounds (20,000) is saved in 6 to 8 s, at a load average of about 65. The first column shared its disk with the
three-year benchmark of the store.

```
python -m benchmarks.replica_processes /tmp
taskset -c 0,1 python -m benchmarks.replica_processes /tmp --busy 8
python -m benchmarks.replica_processes /tmp --backlog 20000
```

## What the explorer and the simulation covered

**The explorer** runs the real `Replica` through every order of events within bounds, and checks in each state
that no log forks and that every saved round is on enough disks. Any message may be lost. A *held* message may
also arrive any number of times at any later moment. `python -m benchmarks.replica_explore` takes 23
CPU-minutes, and finds no violation in these 32,096,171 states:

| stations | campaigns | rounds | faults | states |
|---|---|---|---|---|
| 3 | 2 | 1 | an empty disk, a held message | 6,123,149 |
| 3 | 2 | 1 | an old disk, a held message | 8,699,249 |
| 3 | 2 | 1 | an empty disk, a restart | 2,961,038 |
| 3 | 2 | 1 | an old disk, a restart | 4,602,566 |
| 3 | 2 | 1 | an empty and an old disk, one after the other | 3,502,703 |
| 3 | 2 | 2 | an empty disk | 1,284,769 |
| 3 | 2 | 2 | an old disk | 2,004,686 |
| 3 | 3 | 2 | lost messages only | 200,452 |
| 3 | 3 | 1 | an empty disk | 1,171,276 |
| 3 | 1 | 1 | three restarts | 199,216 |
| 3 | 1 | 1 | an empty disk, without the explorer's one reduction | 117,613 |
| 2 | 2 | 2 | a restart, an empty and an old disk | 756,613 |
| 2 | 2 | 1 | an empty and an old disk, a held message | 472,841 |

**The simulation** runs whole stations on fake disks and a fake network, with a minute of seeded faults, and
then requires recovery. `python -m benchmarks.replica_faults --first 30000 --seeds 1000` saved 154,468 rounds
and 17,998 notes and broke no promise. Its slowest recovery took 2.6 simulated seconds.
