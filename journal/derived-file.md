# The derived file: a private database, and a copy with a digest

## The problem
`derived.sqlite` is a cache of alarms and histories. Losing it costs a rebuild, but believing a damaged one costs
a wrong answer. The first version kept SQL tables and rebuilt them when a read failed. Its test overwrote the whole file,
which always makes a read fail. Then a live run wrote 640 random bytes into a stopped station's file. The station
answered 200 with three confirmed acknowledgements missing: a search of a damaged index just finds less.

## Options

| option | misses, or costs |
|---|---|
| A checksum in each row | A row that is gone, and a page that has gone back to an older state |
| A hash tree over keys (built) | Nothing, but SQLite answers no query, so every index is written by hand |
| A CRC of each page, in a layer below SQLite (built) | Nothing, it seemed. It needs a second SQLite binding |
| Working in the file itself, with a digest at each clean stop | Every kill costs a rebuild, and a full disk stops the alarms |
| The database in memory, with snapshots (built) | 327 MB after three years, where a station otherwise needs about 100 |
| **SQLite's private temporary database, with snapshots** | Silent damage to its nameless file while the station runs |

The checked pages were in use for a release, and opened three years of rounds in 0.55 s. But the layer had to do a file system's whole job,
and did not: behind a symbolic link it refused every file, so no station served an alarm. It also wrote its seal into bytes that the format
reserves. A guard for a rare fault had caused a total one on an ordinary setup.

The private database is one argument to `sqlite3.connect`. It holds 32 MB in memory, which is four months of the built-in bridge, and spills the
rest. Nothing that happens in the station's folder reaches it, which also lets alarms go on when that disk is full. What it gives up is a disk that
returns wrong bytes without an error, under a file that no other program can open, for pages too old to be in memory. So each snapshot must pass
SQLite's `integrity_check` before it gets its digest, which took 0.76 s for 79 MB of made-up rows. That finds broken pages, and an index that
disagrees with its table. A changed value in a column without an index passes, and is carried on. Deleting `derived.sqlite` at a stop cures that, as the log is checked record by record.

Snapshots had been rejected for writing 450 GB a day, but that was at one a minute. One an hour writes 8 GB a day after three years, and a kill
then costs 120 rounds taken again. With 322 MB of made-up rows a load took 1.0 s and a snapshot 1.2 s, in a process of 53 MB.

## What went wrong
- The tree took any data. A table's key did not: the benchmark makes rounds that list a sensor twice, and the first
  such round stopped the alarms for good.
- A file from a log with the same rounds but without its notes passed the check of the last digests.

`tests/alarms/test_damage.py` zeroes every sector in turn, and damages the file in 600 other ways, half of them while the index is open.

The temporary file was [given up later](bugs/alarms-temporary-file-unchecked.md), for the database in memory.
