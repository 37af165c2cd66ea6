# Making the medium fast

A round of 6,000 sensors is about 33,000 firmware steps, 7,000 frames and 78,000 cells in which someone
listens, spread over 3,000 slots. The whole product may spend 0.5 CPU-seconds on it.

All figures are CPU-seconds a round, on Python 3.11 and a 32-core virtual Xeon that other work kept at a load of
15 to 30. Repeats of one measurement differed by up to 20%, so rivals were run back to back or side by side.

## Finding who hears a frame

`benchmarks/medium_speed.py` records the real firmware's steps and replays them, so only the medium is timed.
Both sites have the same 6,000 sensors (seed 73). The dense one links every pair within 90 m.

| design | 16 links a node | 512 links a node |
|---|---|---|
| every node in every slot (`alternatives/every_slot_medium.py`) | 11.0 | 11.9 |
| each sender asks all its neighbours (`alternatives/neighbour_scan_radios.py`) | 0.230 | 1.017 |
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
  0.43 against 0.50, side by side. This is not the default: it was measured once, and only for glibc.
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
