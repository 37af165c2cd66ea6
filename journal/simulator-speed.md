# Making the medium fast

The sections up to "Since every frame hops" describe the first mesh protocol, that of 06183f1.

A round of 6,000 sensors is about 33,000 firmware steps, 7,000 frames and 78,000 cells in which someone
listens, spread over 3,000 slots. The whole product may spend 0.5 CPU-seconds on it.

All figures are CPU-seconds a round, on Python 3.11 and a 32-core virtual Xeon that other work kept at a load of
15 to 30. Repeats of one measurement differed by up to 20%, so rivals were run back to back or side by side.

## Finding who hears a frame

`benchmarks/medium_speed.py` records the real firmware's steps and replays them, so only the medium is timed.
Both sites have the same 6,000 sensors (seed 73). The dense one links every pair within 90 m.

| design | 16 links a node | 512 links a node |
|---|---|---|
| every node in every slot (`harness/every_slot_medium.py`) | 11.0 | 11.9 |
| each sender asks all its neighbours (`alternatives/neighbour_scan_radios.py` at 8b68117) | 0.230 | 1.017 |
| **an index from cell to listeners** | **0.168** | **0.221** |

The index wins because a sender intersects two sets and can walk the smaller. The first design stays as the
tests' oracle: random firmware must give the same trace on both.

The first index (commit 8ea56ec) was exact: a LISTEN entered its cells, and took out those left when it heard
something. It was no faster than asking the neighbours, 0.246 against 0.252 on a sparse site. Sampling put
16% of the whole simulation in entering cells, most of them the bells in which an idle sensor hears nothing,
the same ones every round. Now entries stay for 16 rounds, keyed by their place in the round, and a sender
checks each node that it finds. A node that listens in the same tuple as last round enters nothing. Side by
side, the whole mesh went from about 0.56 to about 0.50.

## What is left is memory, not instructions

A bare Python call takes 30 ns here, yet a step costs the medium about 5 µs. Each step touches a node, a
generator and a few tuples that were last touched thousands of steps ago. In the samples, lines that do no more
than read one attribute of a node stand out. Two checks agree with that reading:

- With the heap on huge pages (`PYTHONMALLOC=malloc GLIBC_TUNABLES=glibc.malloc.hugetlb=1`), a round took about
  0.43 against 0.50, side by side. See "Huge pages" below.
- 60,000 sensors in one process took 6.3 s a round, against 0.55 for 6,000.

So a native medium would not remove this cost: the firmware's objects would be as cold.

## The collector

Raising the cycle collector's first threshold to 200,000 was worth between nothing and 0.03 at 6,000 sensors.
At 60,000 it was a trap. One gateway seemed to spend 0.8 s on something in every round, and the first guess was
its tree balancing. The profile put the time inside a five-line function of one sensor: the objects that each
round makes and frees now exceeded the threshold, so each round ended in one huge collection that freed nothing.
The threshold now grows with the mesh.

## Memory

Each node's neighbours are a tuple of shared integers and an array of 32-bit losses: 12 bytes a link. A host with
60,000 sensors and 16 links each held 776 MiB, 13 KB a sensor with the interpreter and libraries included. With
512 links a node, 6,000 sensors peaked at 471 MiB, loading and commissioning included, so the 20 KB aim holds
for sparse meshes only.

## Measuring on a noisy machine

The same code took from 0.33 to 0.60 a round within two minutes, and six processes side by side disagreed by a
third. Rivals pinned to one and the same core (`taskset`) share its luck, and agreed to within 3%. The figures
in the next two sections were taken so, on `steady`, in one process.

## Huge pages

| heap | Xeon, median round on three cores | EPYC |
|---|---|---|
| Python's allocator | 0.47, 0.52, 0.49 | 39.5 and 35.8 CPU-s for a run of 60 rounds |
| malloc on huge pages, by environment (commit 5381050) | 0.36, 0.39, 0.36 | 45.4 and 38.6 |
| **Python's allocator, moved to huge pages after boot** | 0.40, 0.43, 0.40 | not measured |

The EPYC's runs were in turn, not pinned, and beside one other busy process. A third pair there, side by side,
also favoured Python's allocator: 0.364 against 0.385. Without huge pages malloc is the slower allocator (0.49
against 0.435, side by side on the Xeon), which may be why. So the best design on one processor was a loss on
the other, and it took 14% more memory at 60,000 sensors.

`cluster/hostpages.py` (in 06183f1) kept the allocator, and asked Linux once to collapse the heap. Whole runs of 30 rounds fell
from 23.5, 26.0 and 25.3 CPU-seconds to 21.6, 23.8 and 22.7. Only lockstep hosts did it, as the kernel may stall to
find the pages, and a paced host owes heartbeats. It has since been removed: 9% of one mode did not pay for calling
the kernel through `ctypes`.

## What else was tried

| change | effect on a round | kept |
|---|---|---|
| zigzag codes from a cache, and one call fewer in `Reader.number` | 1% less | yes |
| remembering four recent LISTENs by value, in place of two by identity | 3% less to 2% more | no |
| prefetching a slot's nodes and firmware with `gc.get_referents` | 10 to 14% more | no |
| malloc's `tcache_count=0` or `mxfast=160` | under 3% | no |
| no collector; clearing the cells every 64 rounds (side by side on the EPYC) | none | no |

The guess behind prefetching was that a tight C loop would overlap its cache misses. It only added work. What
remains is flat: no line of the medium has over 5% of the samples, and about 31,000 steps cost 10 µs each.

## Against the first working version

`oddspan run` on `steady` (seed 62), 120 rounds, one host, all processes and start-up included. The commits ran
in turn on an idle 32-core EPYC.

| commit | CPU-seconds a round, three runs |
|---|---|
| 20a27db | 0.657, 0.618, 0.643 |
| f185f7f, with malloc on huge pages | 0.538, 0.563, 0.590 |

With the present heap (adf9137; seed 63, on another idle EPYC, again in turn), 20a27db took 0.684, 0.607
and 0.589, and the new code 0.530, 0.521 and 0.469. So the median misses the target of 0.5 by 4%. An earlier pair
(ff05175, seed 61) gave 0.719, 0.712 and 0.714 against 0.537, 0.560 and 0.526: these machines differ by as much
as the gains do. On the Xeon at a load of 25, two runs took 0.563 and 0.567. The host takes 85% of a run, and building the tree 4 s
of that; the leading station takes 9%, and the launcher and the other two stations 2% each.

For 60,000 sensors of the built-in bridge, at f185f7f, by `measure` in `benchmarks/one_machine.py`:

| machine | rounds | one host | ten hosts | times as fast |
|---|---|---|---|---|
| EPYC; one other run beside the single host | 20 | 173 s | 34.3 s | 5.05 |
| Xeon at a load of about 20 | 30 | 211 and 259 s | 46.3, 48.6 and 54.9 s | 3.8 to 5.6 |

Start-up was wrongly suspected: ten hosts build their trees at once, in about 10 s against 60, which flatters
short runs. Rounds alone took 5.7 s against 1.2 on the EPYC, or 4.8 times, so a long run misses the aim of 5.
At fc01cb5 the one-host run peaks at 939 MB over all its processes in four rounds, or 15.7 KB a sensor.

## Since every frame hops

The second protocol takes 33,000 steps in a quiet round of 6,000 sensors, and 46,000 on average while its first
tree grows. Each step passes through four to eight nested generators. The target was 0.25 CPU-seconds a round
over all processes. It is missed by a factor of two.

These figures are of `steady` (seed 1) on a 32-core virtual EPYC at a load of 8 to 14, with Python 3.11. Rivals
shared one core. Each change that was kept left a digest of the decisions, the airtime and the meters as it was.

| change | effect | kept |
|---|---|---|
| Listeners indexed by slot and forgotten as it passes; neighbours in arrays | 7% less CPU; 164 MiB in place of 262 | yes |
| `Jobs` yields all of a LISTEN's cells that precede another job's turn, not one | Round 0 halved; 5 to 10% less later | yes |
| `summarize_lane` walks cells, not readings; a scene remembers each rehearsed summary | About 1% less, judged from two profiles | yes |
| `cells` cached, growth steps from a table, a `Struct` for a receipt | 4% less | yes |
| `gather` no longer evaluates its inner functions' annotations on each call | 2% less | yes |
| A list for the ready jobs, and no closure in round 0 | 1.5 KB a sensor less at the peak | yes |
| Resuming a sender at once when it asks for no acknowledgement | 3% less, before guarding against a power cut in between | no |
| Waking the sensors in roster order at a round's start | none | no |
| Grouping a slot's listeners by frequency, and searching the sender's neighbours for each | None in quiet rounds; twice the time in some with growth | no |
| The medium and the hot firmware modules compiled by mypyc | 19% less | no |
| The heap on huge pages, as `hostpages.py` had it | 7% less, and 14% in quiet rounds | no, as before |
| malloc on huge pages, by environment | 9% more | no |
| Debian's build of Python in place of an unoptimized one | 8% less | the user's choice |

The old index kept a listener in its cells for 16 rounds, as it would want them again. Now no cell recurs, so it
held 16 rounds of stale entries. The first index by slot was swept at each round's end. That cost 4 KB a sensor
in round 0, when every sensor listens for a restart in slots in which nobody sends.

With 514 links a node the two indexes cost the same, 3.85 against 3.88 a round. The medium alone takes 0.19 with
16 links and 1.19 with 514; asking each neighbour takes 0.22 and 3.74. The dense mesh lost many reports in those
runs, so its figures hold far more retries.

The first guess was that the stale index explained the slower rounds, and the second that a native medium would
mend them. The profile is flat instead: the medium has a third of the samples, the firmware over half, the station
6%, and no line over 6%. A quiet round runs 26 million bytecodes. Even a medium that cost nothing would leave
about 0.35. mypyc needs a C compiler at installation, and it broke on a `msgspec.Struct` and on an attribute that
changes across a `yield`. A fifth does not pay for that. What is left to gain is in the protocol: fewer steps a
sensor.

`oddspan run` on one host, all processes, as the difference between runs of 100 and of 4 rounds:

| code | site | CPU-seconds a round |
|---|---|---|
| 06183f1 | `steady` | 0.39 |
| the second protocol, as first written | `steady` | 0.63 |
| with these changes | `steady` | 0.52 and 0.55 |
| | `drift` | 0.60 |
| | `field` | 0.76 |

At 913ad3a, with more repair in the firmware and a load of 23 to 30, the three sites took 0.60, 0.69 and 0.86.

There `benchmarks/one_machine.py`, over 12 rounds and confined to three cores, wrote the same files on 1 and 8
hosts for 6,000 sensors, and on 1 and 10 for 60,000. The large run on one host peaked at 19.1 KB a sensor over
all processes. With the index swept once a round it had been 23.4. The peak is in round 0, when each sensor runs
its round and listens for a restart as two jobs. Three cores say nothing of how ten hosts scale.

## Compiling the radios

The target was still 0.25. All figures are of `steady` (seed 1) on the 32-core virtual EPYC, with an unoptimized build of
Python 3.11. The same code took 0.39 and 0.51 a round side by side, so rivals again shared one core. Each row that was kept
left the digest of decisions, airtime and meters as it was.

| design | CPU a round, against its rival | kept |
|---|---|---|
| One table of each node's next cell in place of the index, and a SEND without acknowledgement resumed at once; plain Python | 5% more | yes, for the next row |
| **The same, with `radios`, `node` and `links` compiled by Cython from typed `.pxd` files** (91152fb) | 19 to 24% less than in plain Python | yes |
| Fifteen hot firmware modules compiled by mypyc too | 27% less | no |
| Twelve of them compiled by Cython, without types | 5% less | no |
| Before a step, a C walk that prefetches 20 to 150 of the node's objects | 0 to 6% more | no |
| The same from a list of addresses: renewed at every step, every 17th, or never | 3 to 11% more; 1 to 2% less; 2% less | no |
| Round bounds, lags and wave cells shared between sensors (1477f07) | 7% less | yes |
| The heap on huge pages after round 1 (5f7871a) | 7 and 9% less in one process; 2% in the one whole run | yes |

With a compiled scan, asking each neighbour is cheap enough, so the loser of the first section came back. The medium fell
from 28% of the samples to 13%.

mypyc is the only design that comes near the target, and it is not safe. It turned a `msgspec.Struct` into a dict, and raised
`TypeError` in `gather`, where an attribute that it had narrowed changes across a `yield`. Both came only at run time, so a
rare repair could hide a third. It takes 80 s to build, and the tests that rewrite a rule or weigh a sensor's state need the
source. Untyped Cython was worse: with `bits`, `summary` and `hopping` compiled, it played another run without any error. The
likely cause is that it infers C integers from `len` and `hash`, which then overflow.

The guess behind prefetching was again memory. A forwarder's round takes 13 µs among 600 sensors and 26 µs among 6,000, so half
of it may well be spent waiting. But finding the objects costs what fetching them saves.

A C module was not written. It would be a second language, and would need either a compiler on every machine or a Python twin.
With `.pxd` files there is one source, which also runs as it is. A build is filed under a digest of its sources, so an edit
cannot leave a stale one in use.

`oddspan run` on `steady` with even links, all processes, rounds 6 to 47, the three commits sharing one core at a load of 23 to 30:

| code | host | stations | all |
|---|---|---|---|
| 06183f1, the first protocol | 0.41 | 0.07 | 0.48 |
| 8b68117, before this work | 0.57 | 0.10 | 0.67 |
| after it, with battery reports, watched sensors and revisions added meanwhile | 0.39 | 0.10 | 0.49 |

So the target is missed. A round with growth is 17 million bytecodes in 600,000 calls and resumptions, and no function has over
8% of those bytecodes.

At a load of 16 to 20, side by side, `steady`, `drift` and `field` took 0.36, 0.51 and 0.56 over all processes.

60,000 sensors peaked at 19.5 KB a sensor on one host, and wrote the same files on ten. Thirty rounds took 132 s on one host at a
load of 8, and 37 s on ten at a load of 20, start-up included. At a load of 7 to 9, two runs on ten hosts took 0.75 and 0.87 s a
round without start-up, against about 3.8 s on one: four to five times as fast, where the target is six. Each of the ten takes 0.53
to 0.71 CPU-seconds for what costs one host 0.38. Borders and sockets are about an eighth of that, and the rest of the rise is
unexplained. Compiling the search for quiet claims saved 2% on three hosts.
