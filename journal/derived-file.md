# The derived file: checked pages under plain SQL

## The problem
`derived.sqlite` is a cache of alarms and histories. Losing it costs a rebuild, but believing a damaged one costs
a wrong answer. The first version kept SQL tables and rebuilt them when a read failed. Its test overwrote the whole file,
which always makes a read fail. Then a live run wrote 640 random bytes into a stopped station's file. The station
answered 200 with three confirmed acknowledgements missing: a search of a damaged index just finds less.

The second version (`web/vault.py` at 06183f1) was a hash tree over keys. It was sound, but nothing could be found by a
search, so every index was written by hand as a value. Events by number, date, sensor and alarm would have been four more.

## Options

| option | misses, or costs |
|---|---|
| A checksum in each row | A row that is gone, and a page that has gone back to an older state |
| That, and a count for each key | Any query that does not read a whole key |
| `integrity_check` or a digest of the file, at each start | Damage after the start, which the next digest then seals in |
| The database in memory, with sealed snapshots | 0.3 to 1.1 GB of memory after three years, by the sizes below |
| SQLite's own checksum layer | A page that has gone back. It is also a C extension to build |
| A hash tree over keys | Nothing, but SQLite answers no query |
| **A CRC of each page in memory, and a seal over them all** | Nothing. It needs APSW, and a start reads the whole file |

The last two were built. APSW lets Python stand between SQLite and its file, which the standard library does not.

| | hash tree | checked pages |
|---|---|---|
| `web_history --rounds 200000 --uneven`, on one EPYC: a rebuild | 92 s | 77 s |
| alarms are served after a start | 0.07 s | 0.28 s |
| bytes a round | 260 | 340 |
| `web_history`, 3,200,000 rounds: a rebuild | 545 s, on a loaded Xeon | 607 s |
| alarms are served after a start | 0.05 to 0.12 s | 0.55 s, with the file in the page cache |
| bytes a round | 54 | 98 |

Half a second at a start buys any query at all, and damage is found then rather than when an operator asks. The
checked pages also hold the events, and every returned alarm, which the tree did not.

A page of history went from 9 to 37 ms over the same period, but its queries take 1.2 ms of that. The rest is reading
each run's times from the log, at 0.45 ms a round.

## Is there anything simpler?
`alarms/checked_file.py` is 113 lines below SQLite. Of the options above, only one is both shorter and as safe: the database
in memory, where no disk can damage a row, with a sealed snapshot at each commit. It takes ten lines, and was built as
`benchmarks/alternatives/index_snapshots.py`. On the 313 MB file of `web_history`'s 3,200,000 rounds, in two runs on an
EPYC at a load of 12:

| | checked pages | snapshots |
|---|---|---|
| opening, with the file in the page cache | 0.20 s | 0.55 s |
| a commit of one row takes | under 1 ms | 1.0 to 1.2 s, in which no alarm is served |
| and writes | 8 KB | 313 MB |
| the process's memory, and its peak | 21 MB, 21 MB | 327 MB, 938 MB |

At a commit a minute, snapshots would write 450 GB a day. Rarer ones would cure that, but not the memory: a whole station
otherwise needs about 100 MB. With no file at all, each start would serve no alarms for the 481 s that this rebuild took.
So the checked pages stay.

The hash tree's file has no seal, so it reads as damaged and is rebuilt from the log. `tests/upgrade` starts a cluster on
three such files, and finds every alarm and action.

## No journal
A journal on disk would have to be checked too, and a rollback after a crash would write pages that no seal covers. As
the file is a cache, it has none: a torn commit breaks the seal, and is rebuilt. To make that rare, a transaction stays
open for a minute. A kill then costs only a minute of the log taken again. A full disk is different, as it can last: the
journal in memory rolls the commit back, and the file is byte for byte as before.

## What went wrong
- SQLite may roll a transaction back by itself after an I/O error. The first draft would then have committed new
  progress over old tables when it closed.
- The tree took any data. A table's key did not: the benchmark makes rounds that list a sensor twice, and the first
  such round stopped the alarms for good.
- Earlier: a file from a log with the same rounds but without its notes passed the check of the last digests. And an I/O
  error was always waited out as a full disk, though a bad sector never heals.

`tests/alarms/test_damage.py` zeroes every sector in turn, and damages the file in 600 other ways, half of them while it is open.
