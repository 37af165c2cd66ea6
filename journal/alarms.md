# Alarms: derived from the log, and kept for ranges of sensors

Figures are from `python -m benchmarks.web_alarms SITE` and `benchmarks.web_history`, on a shared 32-core Xeon
under other load.

## The problem
An exact list is too much to read. In one hour of the `steady` reference site the threshold query gave 7,055 flags,
on 178 sensors. Operators need episodes, three stations must show the same ones, and a station must start in seconds
on a log of years.

## Delays
Alarms raised by the centralized verdicts:

| on, off | `steady`, 120 rounds | `drift`, 120 rounds | built-in bridge, 2,880 rounds |
|---|---|---|---|
| flags | 7,055 | 2,964 | 14,266 |
| 1, 1 | 1,287 | 1,051 | 28 |
| 2, 2 | 459 | 276 | 5 |
| 3, 3 | 221 | 119 | 5 |
| **3, 10** | 124 (101 sensors) | 73 (61 sensors) | 5 |
| 3, 60 | 101 | 61 | 5 |
| 10, 10 | 55 | 16 | 5 |

The defaults were picked before this was measured, and kept. The on-delay decides how many sensors ever alarm, and
the off-delay how often each does again: at 3, 10 about one alarm in five is a repeat. Ten rounds on would halve the
count on `steady`, but would hide five minutes of a real crack. No delay makes the reference sites quiet: their
thresholds cut through the healthy tail. That is a matter for `oddspan tune`.

Two rules came from asking how an alarm could be missed:
- A round that cannot tell holds the timer. If it reset the on-delay, a cracked hanger behind a link that fails every
  third round would never alarm.
- An outlier that is not `certain` counts. With a span dead for a week, hardly any outlier is certain.

## Replicate the alarms, or derive them?
Saving each change of state in the log would let the leader's settings rule, but puts alarm logic on the path that
saves rounds. Deriving needs only the operators' actions to be replicated, and a bug in it can be mended by a rebuild.
We derive; the other was not built.

The first draft treated rounds and notes as two independent logs. To make stations agree, acknowledgements had to
commute with rounds, and the webhook needed an extra note to fix each delivery's contents before sending it, with
special cases for a shelving that arrived after its own expiry. Then the store gave each note its place among the
rounds. With one order, a delivery is simply "what link n changed", and a whole module was deleted before it ever
ran. `test_stations_agree_however_they_read_the_log` compares two stations' files, one fed live and one in batches.

## Ranges or arrays
CPU a round, and the size of the state, with 6,000,000 sensors and 30 outliers. The time for ranges includes the
histories and encoding the snapshot; that for arrays (`benchmarks/alternatives/web_array_timers.py`) has neither.

| unreached | ranges | arrays |
|---|---|---|
| none | 0.12 ms, 1.2 KB | 129 ms, 54 MB |
| ten whole spans | 0.16 ms, 1.6 KB | 119 ms, 54 MB |
| 600 scattered | 1.6 ms, 24 KB | 103 ms, 54 MB |
| 60,000 scattered | 596 ms, 2.3 MB | 128 ms, 54 MB |

Arrays win when tens of thousands of sensors are missing with no two adjacent. Ranges were chosen because their state is small
enough to store with every round, which is what makes a restart instant, and their worst case is 2% of a round.

## A sensor's history
A row for each sensor in each run of absence would be 6,000,000 rows for one refused round. A row for each range
cannot be found by sensor without a scan. So a range is filed under the aligned power-of-two blocks that tile it: at
most 46 rows on the largest site, and a lookup visits 23 blocks.

The first rebuild ran at about 1,700 rounds a second. The timers and SQLite's inserts took only 93 µs a round. Most of
the time went on decoding each round's histograms, which alarms never read.
Skipping them gave 6,700 rounds a second.

## Trusting the file
The first version kept all this in SQL tables, and rebuilt them when a read failed. Its test overwrote the whole
file, which always makes a read fail. Then a live run wrote 640 random bytes into a stopped station's file. The
station answered 200 with three confirmed acknowledgements missing: a search of a damaged index just finds less.

| option | misses |
|---|---|
| A checksum in each row | A row that is gone, and a page that has gone back to an older state |
| `integrity_check` and a digest of all rows, at each start | Damage after the start. It also reads the whole file first |
| A digest of the file, made at each stop | Any kill would cost a rebuild |
| **A hash tree over keys, checked on each read** | Nothing but a whole older file, which is brought up to date |

Only the last was built. Its price is that nothing may be found by a search, so each index became a value: the
listed alarms, each sensor's latest alarm with a link to the one before, and pages of runs and of deliveries.
With 3,200,000 rounds (60 real rounds of the built-in bridge, repeated), measured under different loads:

| | SQL tables | hash tree |
|---|---|---|
| alarms are served after a start | 0.04 s | 0.05 to 0.12 s |
| a page of history | 2.4 ms | 3.3 to 5.5 ms |
| bytes a round | 96 | 54 |
| a rebuild | 479 s | 545 s |

A repeated log flags few sensors, which flatters the last two rows. Both versions gave the same lists, histories and
deliveries on 12 random logs of 480 rounds. `tests/web/test_damage.py` damages the file in 300 ways.

Two more holes of the same kind were closed with it. A file from a log with the same rounds but without its notes
passed the check of the last digests. And an I/O error was always waited out as a full disk, though a bad sector
never heals.
