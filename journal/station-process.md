# One station process: an event loop and two threads

A station waits for disk syncs, prunes and refines, answers 1,000 hosts and streams to 1,000 clients. Its peers
give it up after 1.5 s of silence, and hosts after 3 s. Neither a sync nor a hard round may use that time up.

All figures are from a 32-core machine under a load average of 20 to 60 from other work. Trust the order of the
rows more than their digits.

## What was chosen

Every socket is on one event loop. The keeper (the replicated log) and the desk (the conductor) each have a thread,
and hand their output to the loop without waiting. The keeper's heartbeats do wait for its own syncs, on purpose:
a station must not report a state that it has not stored.

## The wrong guess: that threads were enough

A thread that computes holds the interpreter. The loop gives it up at each socket call, and gets it back only after
the *switch interval*, 5 ms by default. That is 200 socket calls a second, and 1,000 hosts need several thousand.
`benchmarks/station_load.py --busy --switch-ms MS` shows it, with 995 reporting hosts and 1,000 streams for 30 s.

| switch interval | hosts dropped as silent | from the first client to the last: median, worst | from saving to the last client |
|---|---|---|---|
| 5 ms | not measured: `/api/status` did not answer | | |
| 1 ms | 1,872 | no round reached every client | |
| 0.2 ms | 0 | 0.53 s, 4.66 s | 0.86 s, 2.20 s |
| **0.05 ms** | 0 | 0.14 s, 0.24 s | 0.34 s, 0.79 s; again 0.35 s, 1.16 s |
| no busy thread | 0 | 0.03 s, 0.04 s | 0.12 s, 0.48 s |

The last column is from later runs. The benchmark first timed only the spread among clients, which hides a delay
that they all share.

0.2 ms was the first guess, and too long. The price of 0.05 ms is paid only when two threads compute at once: two
threads that each add 10 million integers took 0.54 CPU-s at 5 ms, 0.63 at 0.2 ms and 0.76 at 0.05 ms.

A separate process for the desk would remove the contention, and use a second core. It was not built. A station is
one process id that an operator pauses, kills and restarts, and the short interval kept every connection alive. It
is the next step if the worst delay above, which is over the 1 s aimed for, shows up with real rounds.

## Idle cost

An idle station first took 3.2 to 3.6% of a core. A profile showed it inside SQLite: the keeper compared an empty
list with an empty tuple to decide whether it had anything to write, and so committed on every tick. The seeded
tests could not see that, as a needless write breaks no promise. With that fixed it takes 1.6 to 1.9%.

## `run`

`oddspan run` on the 6,000-sensor `steady` site, in CPU-seconds:

| rounds | launcher | first station | other two | host | all |
|---|---|---|---|---|---|
| 1 | 1.7 | 2.1 | 0.9, 0.8 | 5.8 | 11.7 |
| 120 | 1.7 | 5.8 | 1.7, 1.7 | 58.9 | 70.1 |

That is 0.58 a round against a target of 0.5, and 0.09 of it is outside the host.

- Importing the desk and the web cost 2.3 CPU-s, most of it FastAPI and SciPy. In lockstep only the first station
  conducts and is read from, so the other two no longer import either.
- Before the idle fix, and with the launcher asking for progress ten times a second instead of four, the launcher
  and stations took 19.8 CPU-s for 120 rounds. They now take 11.0.
- Letting the elected leader conduct would make a run depend on elections, and so on the machine's load. The first
  station conducts throughout, and offers its decisions to whichever leads. With a fixed date for round 0,
  `rounds.jsonl`, `radio.csv` and `meters.csv` were byte for byte the same on 1 host and on 4.

## Losing the leader

Three stations, 20 sensors, a round every 0.5 s, four times each. No round was lost or inexact.

| fault | until the next round is saved | until the station serves again, once restarted or woken |
|---|---|---|
| SIGKILL | 1.53 to 1.57 s | 2.09 to 2.31 s |
| SIGSTOP for about 10 s | 1.42 to 1.57 s | 0.09 to 0.14 s |

A kill closes the sockets at once, and the election does not use that: silence is the one signal that every fault
gives, so there is one path to test.

## What the log says of a lasting trouble

Every retry logged its failure: the derived file's keeper with a traceback each 2 s, the scrub each second, the
webhook at each try. A repair logged a line for each link, inside a transaction that a full disk repeats. A damaged
link that could not be repaired yet was not logged at all by the part that knew of it, and nothing named the end.

| option | why not |
|---|---|
| A filter on the logger that drops repeats for a while | It cannot say when the trouble is over, and hides a second one |
| Log when the message changes | The cause varies within one trouble: the first damaged round moves on with each patch, and a full disk is "disk is full" to a write but "disk I/O error" to an opening |
| **Log when the station's response changes, and when all is well** | Chosen: `Trouble` |

The derived file's keeper says nothing of a fault in the log, as the log's keeper reports it. On a real 8 MB file
system, a start with one damaged note went from 33 lines with a traceback to 7 without, five of them about the pair.

Following each failed read turned up a worse fault. If a stream's client left while its round was being read, and
the read then failed, nobody looked at the exception, which ends a station. A test now holds that.

## CPU and memory, measured

The first row is three stations over 17 minutes, start-up included, on a busy 32-core Xeon. It used the mesh's
first protocol. The others are one run each on a 32-core EPYC at a load average of about 40.

| load | CPU | memory | from saving a round to its last client |
|---|---|---|---|
| `oddspan up`, 6,000 sensors, real time | 2.0 to 2.1% of a core | 85 to 95 MB | |
| 1,000 hosts and 1,000 streaming clients | 22% of a core | 200 MB | median 0.09 s, worst 0.11 s |
| The same, while the station computes without a break | 112% | 203 MB | median 0.34 s, worst 0.47 s |

The last two rows come from `python -m benchmarks.station_load`, without and with `--busy`. In it, five hosts play a
tiny site and the rest only report, so the rows leave out the cost of deciding over 1,000 gateways. Each process
raises its own limit on open files to 65,536, or as far as the system allows.

A polled station's memory nearly levels off once its caches are full. On a bridge of 200 sensors, with one of two hosts dead and a revision every
1,000 rounds, `python -m benchmarks.station_memory` gave:

| rounds | 1,250 | 5,000 | 10,000 | 20,000 | 30,000 | 40,000 | 50,000 |
|---|---|---|---|---|---|---|---|
| resident MiB | 133 | 148 | 153 | 155 | 161 | 163 | 169 |

What still grows is a cache of rounds' times, by 0.2 KB a round, until it holds 65,536, and the
[alarms' database](../docs/operating.md#what-a-station-needs).
