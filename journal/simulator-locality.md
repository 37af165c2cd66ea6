# Fewer and warmer turns for simulated sensors

## The problem

A round of `steel` cost 0.85 CPU-seconds, and the target was 0.6 times that. [Earlier work](simulator-speed.md) had left a flat profile.

So the firmware was timed by turn, and not by function. A sensor had 9.3 steps a round. One that followed another at once took 2 to 3 µs.
One that came after other sensors' turns took 13 to 18 µs, whatever it did, and each sensor had six or seven of those. Three of them woke
it only to say that it had heard nothing: in its backup cells, in the fallback and in the downlink.

## The roofline

A C loop read 50 places for each of 6,144 pretended sensors, each read depending on the last:

| the 50 places | µs a turn | on huge pages |
|---|---|---|
| Anywhere in 96 MB | 9.6 | 8.6 |
| Within 8 KB | 6.6 | 6.3 |
| Within 8 KB, all of which is prefetched | 2.3 | 2.1 |
| Anywhere, but known and prefetched | 0.6 | 0.6 |

So a miss costs about 180 ns here, and fifteen can overlap. A turn is mostly waiting, and it is enough to know where a sensor's objects are.
With no waiting and no idle turn, the firmware's own work is about 30 µs a sensor, or 0.2 CPU-seconds a round.

## What each change gains

The machine was a 32-core virtual EPYC at loads of 40 to 65, with an unoptimized Python 3.11. Processes side by side differed by 20%. So rivals
took turns on one core, a round each, in one process on 6,000 sensors of `steady` or `steel`. Each row was measured once, against the row that was kept
before it, and each left the digest of decisions, airtime and meters as it was.

| change | CPU in the median round | kept |
|---|---|---|
| An allocator with a 16 KB slab for each sensor, with a free list for each size | the same | no |
| The same, prefetching the whole slab | 13% less | no |
| The same, prefetching only lines that were lately allocated | 20% less, for 37 MB more | no |
| The same, with Python's free lists of tuples, lists and dicts defeated | 26% less | no |
| **Arenas of 12 KB, first fit by bitmap, fetched during the turn before** | 14% less, for 10 MB more | yes |
| **`LISTEN_ALL`, by which a census hears all probes in one step** | 4 CPU-seconds less for each census | yes |
| **Hopping compiled with C types, and samples handed out by the compiled radios** | 1% less | yes |
| Seven hot firmware modules compiled without types | 2% less | no |
| **The doze: one listen for backups, fallback and downlink, which lasts until the next sample** | 24% less | yes |
| **Remembering a doze's slots, and a parent's cells within an attempt** | 17% less | yes |
| **Arenas of 16 KB, fetched eight lines at a time,** once sensors held 11 KB | 7 and 13% less, for 20 MB more | yes |
| Arenas of 20 KB; sixteen lines at a time | 4% less, for 20 MB more; 2% less | no |
| Emptying Python's free lists before each turn, by public calls | 1% more | no |
| Fewer comprehensions, more C types and a loop that overlaps the senders' misses | 1% less | no |
| Not reopening a dozing sensor's relay | 2% less, for one more special case | no |
| **No collections while a host sets up, or as it ends** | about 2 CPU-seconds less a run | yes |

The slabs were prototypes outside the repository. The first three rows show that placing objects gains nothing, and knowing their place does. That is why
the earlier prefetching by lists of addresses failed: most of what a turn touches is new in each round.

Python's free lists hand one sensor's dead dict to the next sensor, so containers still scatter. Defeating them means replacing the
deallocators of built-in types. That was too much meddling for 7%. The arenas use only the public hook on the allocator.

The first guess was that the interpreter's dispatch was the cost, so that Cython would be the cure. It is the objects.

## Why the doze is exact

A radio cannot know that a listen will hear nothing, and a generator cannot be rolled back. So only the firmware can join its listens.
When a frame does come, the link keeps it and sets its clock to that slot. The ordinary phases are then played: those that are past do nothing,
and the next finds the frame. No logic is written twice but the test for whether a sensor has any duty, and `tests/mesh/firmware/test_doze.py`
holds the trace of dozing sensors against that of sensors which never doze.

A parent's cells could be one `LISTEN_ALL` too. But a child with a seat of several cells may use fewer, and the parent then stops listening for the rest.

## All together

`benchmarks/simulator_rivals.py` played `steel` at 91df9bd and at "Give each arena 16 KB, and fetch it faster". Rounds 20 to 139 took 0.874 and 0.525
CPU-seconds each, or 0.60 times, and the first 20 with the start took 36 and 25. That includes the compiled bit codes, and a firmware that has gained duties.
60,000 sensors now peak at 27 KB each, and no longer at 19.5.

All processes of `oddspan run` on `steel`, as the difference between runs of 140 and 20 rounds, in CPU-seconds a round:

| the new code | how | 91df9bd | new | ratio |
|---|---|---|---|---|
| With arenas of 12 KB | Side by side on the busy machine, seed 11 | 0.94 | 0.73 | 0.78 |
| The same | In turn on an idle EPYC, seed 4242 | 1.00, 1.16, 1.33 | 1.10, 1.00, 0.87 | 0.86 |
| With 16 KB, and the replicas' slower tick | Side by side on the busy machine, seed 11 | 1.09 | 0.61 | 0.56 |
| **At "Add the days with fades", with the new trunk and backups** | In turn on an idle EPYC, seed 6201, rounds 20 to 199 | 1.00, 1.08, 1.02 | 0.55, 0.60, 0.57 | **0.56** |

We feared that the arenas, which cure waiting for memory, would gain only on a busy machine. The last row meets the target of 0.6 on an idle one,
though it cannot say which change gave what. The aim of 0.4 is missed.

**The release misses that target.** a2307191 took 0.89, 0.85 and 0.86 against 0.93, 0.92 and 0.95, or 0.93 times, in turn on an idle EPYC. That was seed 7321, over rounds 20 to 119.
The start and the first 20 rounds took 35 against 47. The seed, the rounds and the firmware all differ from the row above, and we did not find which of them matters.
The modules were compiled, and a profile of a later hour showed no new hot spot.

## What is left

A sensor still has about four turns a round: its sample, its confirmation, and as a parent its children's frames and its broadcast. The radio could take the
usual confirmation by itself and go on into the doze, which should save about 8%. The gateway takes 10 to 13% while it plans and delivers a schedule. The stations and
the launcher took 0.2 CPU-seconds for each second of wall time, before a run's replicas were made to tick half as often.

## All processes of a run

The aim was 0.7 of the CPU of 2c98d2ff. It is missed: `oddspan run` is no faster. On `traffic` the host takes 82% of the CPU, the first station 10%, the two others 6% and the launcher 2%.
Within the host, over 40 s of late rounds, the cells took about 45%, the medium itself 17%, the gateway with its planner 10% and the medians 3%. No function of the firmware had over 7%.

| interpreter, on rounds 8 to 35, a round each in turn | CPU against an unoptimized 3.11 | the run's digest |
|---|---|---|
| 3.11, built with profiles | 0.90 | The same |
| 3.14, likewise | 0.88 | The same |

Each was measured once, on a busy machine. What is left to gain is still fewer turns for each sensor. [Paced hosts](where-the-time-goes.md#what-was-changed) did reach 0.72.
