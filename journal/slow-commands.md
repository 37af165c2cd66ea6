# Commands that grew with the log

But for the last section's, all figures are single runs on a 32-core virtual EPYC at loads of 40 to 65, which inflate CPU times.

## `report` on one day

It should cost what a day costs: 2,880 rounds at 0.1 ms, and 0.8 s of imports. Three things grew with the log.

| what it read | cure |
|---|---|
| Every earlier event, to find the alarms that were active in the period | It asks for those with `open_in`, which the index answers from its tables |
| Every note, to build that index, and up to 2,880 rounds since the last checkpoint | It loads the station's [copy of the index](derived-file.md), if that is sound and of this log |
| Every round's time, as times can go back | The index keeps the span of each 1,024 rounds |

A backup held only the log, so `backup` now takes the copy along. That is a tenth more bytes, and a restored station gains too.
Finding the period by bisection was rejected: it gives wrong rounds where a clock was set back.

On three years of the built-in bridge, 3,153,600 rounds with few events, a day took 2.5 and 2.8 CPU-seconds. Without the derived file it took 9.8,
and wrote the same page. A station's own URL still costs it one pass over the rounds' times, at the first such request.

## Catching up

A record of 900 bytes may take 9 µs at 100 MB/s. Its two digests, two passes through TLS and two writes need about 5.

| | wall µs a record | the receiver's CPU | the sender's |
|---|---|---|---|
| Before | 42 and 30 | 15.0 and 15.8 | 8.5 and 8.6 |
| The next chunk is asked for before the last is written; rows go in a hundred at a time; no cache is cleared for each | 23 | 12.9 | 7.7 |

The three changes were measured only together. The first cannot change CPU time, and the others can hardly change more than that.
The two ends used to take turns, so their times added up. Now the receiver alone is the limit, and over a third of its time is the kernel's.
A later run took 24 µs of wall time and 15 of the receiver's CPU, so the gain in CPU is within the noise.
Three years, 2.9 GB, took 83 s. That is 35 MB/s on this busy machine, and misses the target. Each record is written twice, to the write-ahead log and then to the file.
Copying the peer's file by pages would avoid that and all Python for each record, but needs a second way to catch up, with its own repairs.

A second attempt timed each part, on 400,000 records at a load of 70.

| µs a record | CPU | wall |
|---|---|---|
| The sender reads and checks | 6.3 | 10.4 |
| The receiver decrypts and decodes, on another thread | 3.7 | 6.2 |
| It checks the digests | 2.7 | 3.9 |
| It inserts | 3.0 | 5.0 |
| It commits | 2.6 | 9.7 |

| tried, each by itself unless it says otherwise | result |
|---|---|
| Nothing | 29 and 29 MB/s, and 54 MB for each of the receiver's CPU-seconds |
| The station's own thread switching and collector settings, which the benchmark had lacked | 31 and 33 MB/s. Kept. The guess that this hid a factor of two was wrong |
| With those, chunks of 4 MB | 36 and 42 MB/s, and 63 MB a CPU-second. Not kept: on a link of 10 Mbit/s such a chunk holds up the heartbeats for 3 s |
| Checkpoints four times as rare | Writing took 5.9 µs of CPU against 5.3 and 5.5 |
| A page cache of 16 MB | 5.9 µs too |

So the receiver's CPU alone caps it at about 55 MB/s on that machine, and no one part is a quarter of it. Only copying by pages could reach 100.
That would save half a minute for each replaced station with three years of rounds, while the other two go on saving, so it was not built.

## Alarms after a start without the derived file

Filing costs about 20 µs an event, of which reading and checking the notes is under 2. SQLite takes over half, mostly for keys that come in no order.

| tried | gain |
|---|---|
| No cycle collector | none |
| A hundred rows to a statement, in the order of their keys | 8%, and not kept |

Only filing less would be quick: the open alarms from the last checkpoint first, and closed ones in the background. But the judge looks up closed
alarms and earlier actions, so that needs a state in which it must not judge some notes. It was not built. A restore now brings the derived file along,
which leaves a new or emptied station, and the others serve alarms meanwhile.

## `check` on 6,000 sensors

Its trial plays the real firmware for 24 rounds. It took 24 CPU-seconds on `steel` and 11.5 on `steady`. On `steel`, imports and tables take 3, the first plan 3,
the census 8 and each further round 0.4. So it gains what [the simulator](simulator-locality.md) gains, and cannot reach 5 s while it plays rounds at all. `--quick` leaves the trial out.

The trial has since been cut to seven rounds after the census. `steady` then took 10.6 CPU-seconds at a load of 70. In a profile of `steel`, the first plan took 3.3,
booting the sensors 1.3, imports 1.4 and the seven rounds only 1.1. So even a trial of no rounds would miss 5 s, and only a quicker planner can help.
A cruder plan for the trial alone was rejected, as it would predict another mesh's life. That site's 322,558 scripted events took 4.9 s more, which no real site has.

## `tune` on a week of 6,000 sensors

The target is 15 CPU-seconds, from 58. We expected the search over delays to be the cost. It takes a fifth, and the rest is the first reading of
a Parquet file of 121,000,000 rows. Each row is one run on a machine at a load of 20, and all printed the same advice.

| change, each on top of the last | CPU-seconds |
|---|---|
| None | 41 |
| A batch's row numbers are an array. NumPy had converted a `range` number by number | 31 |
| A marker is looked for only in batches whose values come near it | 29 |
| Any later run, or one after `check`, as the readings are then cached | 6.7 |

So a first run misses the target. What is left is flat: about thirty passes over each batch, of which none takes 7%. A second reader for files that are
dense and sorted could skip most of them. It was not built, as each rule of reading would then be written twice, to save 15 s once for each file.

A later attempt kept one reader, and made its steps free where they have nothing to do. Old and new ran alternately at a load of 40, and printed the same advice.

| change, each on top of the last | CPU-seconds |
|---|---|
| None | 28.6 and 29.5 |
| A batch that is in order is not sorted, and one without empty cells is not filtered | 23.9 |
| Nor is one without bad values; sensors are worked out only for a clash; markers are counted by NumPy; limits copy the table once | 21.8 and 21.5 |
| Any later run | 5.6 |

That still misses 15. Four of those seconds are the kernel's, and no line of the reader takes over one.

## Every command, timed

`benchmarks.timing.commands` made the tables in [the measurements](../docs/measurements.md#commands-and-routes). Two causes were common to many commands.

| cause | how it was seen | change |
|---|---|---|
| The cycle collector ran hundreds of times during the imports, and several times more as Python ended | Without it, an export of one sensor took 0.7 to 0.9 CPU-seconds against 1.0 to 1.5, on a busy machine | It waits for 50,000 objects, and runs once at the end. That once closes what is left open. A feed goes back to Python's own threshold |
| An export matched each text cell against the pattern of what spreadsheets convert | A third of a profile of `--table values` | The last 65,536 texts are remembered |

The higher threshold by itself gained nothing that could be seen, and neither did 200,000 over 50,000. So most of the gain is at the end.
Old and new then ran three times in turn on an idle machine, with both changes. The new had more work beside it. These are wall seconds.

| | before | after |
|---|---|---|
| `--version` | 0.20, 0.28, 0.27 | 0.14, 0.19, 0.20 |
| One sensor's 20 years, from a folder | 1.51, 1.67, 1.91 | 1.42, 1.34, 1.25 |
| The same from a URL | 1.38, 1.48, 1.75 | 1.51, 1.41, 1.34 |
| A day's `values` | 4.40, 5.35, 6.70 | 2.68, 2.89, 2.57 |
| A day's `flags` | 2.22, 2.27, 3.00 | 2.00, 1.66, 1.60 |
| `check` on `traffic` | 22.7, 23.8, 31.3 | 21.4, 23.5, 22.8 |

`check` is under its 30 s with or without them. Its earlier 31 to 40 CPU-seconds were most likely the busy machine's.

What stands in the way:

- **One sensor's export misses 1 s.** The station's own answer takes 0.35 s. Importing Typer, NumPy and Polars takes about 0.4 s, and oddspan's own modules 0.25.
- **A year's export takes minutes,** as each round is decoded, turned into JSON, read back and written row by row. It now shows how far it is.
- **Judging a year's rounds anew took 20 minutes** on a busy machine, with a flat profile. So the benchmark's long log has a month. Two tries to time the routes on a long log ran out of time while it was being made,
  one with a year and one with that month. Only the day has been played to its end.
