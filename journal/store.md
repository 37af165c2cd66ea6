# The store: size, start-up and damage

## The problem

Three years are 3.2 million rounds. A station must start in 5 s, keep a round in 2 KB, and never serve damage.

## Check each row as it is read

Checking the whole chain takes 8 s for the built-in bridge, and 38 s with decisions of 1,500 B, so it cannot be
done at start-up. It would also miss whatever rots afterwards. Each row therefore holds the digest before it as
well as its own, which costs 32 B and lets it be checked alone. Opening the store takes 2 ms.

## Page size

With decisions of 1,500 B (`benchmarks/store_three_years.py --rounds 50000 --size-only --pad-bytes 1500
--page-bytes N`):

| page | bytes a round |
|---|---|
| 4 KiB, SQLite's default | 2,054 |
| 16 KiB | 1,642 |
| 64 KiB | 1,608 |

The default misses the target, as only two rows fit in a page. 64 KiB gains 2% more and writes four times as
much for each page that a commit touches. The 1,500 B was a guess made before there were decisions to measure:
the bridge's real ones average 450 B, and take 536 B on disk.

## Repair rows, not stores

The simple answer to any damage is to set the store aside and catch up from empty. But that turns one bad bit
into a station that has lost data, for 56 s at three years, and the fault bound allows only one such station.
Worse, catching up reads every row of another station, so it is the very thing that finds a second bad bit. So
a damaged row is fetched again and replaced in place. Only a damaged structure costs the whole file, and a
running station that can still write gives its file up only while all the others are sound.

## Starting on a full disk

A store in WAL mode needs a 32 KiB index file, even to be read. So a station that started on a full disk had no
state to report and sent nothing. The others called it silent, and none of them could finish a start.

| option | verdict |
|---|---|
| Keep a spare file, and delete it when the disk is full | Whatever filled the disk takes that room too. Not built |
| Let a starting station go on without that answer | Unsafe: the full disk may hold the only other copy of a saved round |
| Read the file as `immutable` | Unsafe: it ignores the write-ahead log, and so reports an old state after a kill |
| **Read it with `locking_mode = EXCLUSIVE`** | SQLite then keeps the index in memory, and reads the log too |

The state that it reads is the one that any starting station reports, so the protocol is unchanged. The lock
shuts out readers, so it is held only for that read, and the station hands over no rounds until it has room.

The test in which only the full disk holds the last rounds found another fault. The waiting station said
"catching up" and named nobody, because it counted a peer that was level with it as a source.

## What zeroing sectors found

A user zeroed one 4 KiB sector of a leaf page, and the station answered 503 for ever while its status said that all
was well. Zeroed cells read as rows with the key 0. A scan trips over them, but a seek by key may not, so the repair
succeeded, the check after it succeeded, and the next scan failed again. The flipped bits below had never asked
whether a station recovers, only whether it serves damage.

So every sector of a store with all its kinds of page was spoilt in turn, under three running stations:

| 78 sectors that zeros changed | before | after |
|---|---|---|
| never served again | 13 | 0 |
| a note was saved twice, as its index had lost it | 2 | 0 |
| `verify` still found damage, in `pending` or `damaged` | 3 | 0 |
| the file was given up before its pending rounds were saved | 34 | 9 |

The last 9 are in the schema, the state, the list of free pages or `pending` itself. With noise in place of zeros, 2 of
116 were never served again before, and none after. Noise in a page's free space can stay: `verify` names it, and nothing reads it.

| option | verdict |
|---|---|
| Treat the key 0 as a broken file | Cures zeros only. Noise gave the same endless repair |
| Run SQLite's `integrity_check` on `rounds` when a row is damaged | 0.07 s for 200,000 cached rounds, so over 1 s for three years, and far more from disk. The thread that would wait sends the beats |
| **Repeat the very read that failed, after the repair** | No guess about what SQLite does with a bad page. If it fails at a link that was just replaced, the file is broken |
| Copy the sound rows to a new file, and mend the holes | Never a loss of data, but a second way to make a store. Not built |

The other tables are small and have no chain of digests, so `integrity_check` does run on them, at each start.

A repair used to share its transaction with the saving, so one that SQLite refused cost the file at once, even
with a station away. It now has its own. And a file is kept while every other is known to be damaged too, as the copy
could not be finished.

## Giving way

A leader with that damage, and no `derived.sqlite`, sent no webhook at all, and nothing moved the lead. Fitness is now
part of a station's rank. It comes after the number of gateways, since a late alarm can still be sent and a missed
round is gone. It is a rank and not a veto, so a fault that all stations share leaves a leader in place.

Only a leader tries the webhook, so a follower cannot know whether it would do better. If its failures counted for
ever, one outage of the receiver would mark all three, and a later fault in one station's route would move nothing.
They lapse after 5 minutes. The price is a change of leader now and then while a receiver is down.

## What flipping bits found

The first version passed every test that damaged rows by SQL. Damaging the file's bytes found two more kinds:

- SQLite keeps the schema as text. One changed character gave a valid table with a column fewer, and the
  reader crashed. The schema is now compared with the expected one on every connection.
- One byte of the header marks a file as read-only. The station took that for a full disk, and would have
  retried for ever. It is now told from a real lack of permission, and the file is set aside.

The format's version is kept in a row with a digest, not in the header, so that a flipped bit reads as damage
and not as a store from a later release.

## Three years, measured

This is one run, on a 32-core virtual EPYC that was fully loaded with other work. Reads are the worst of 200, each series after
dropping the file from the machine's page cache.

| | the built-in bridge's decisions, of 813 B |
|---|---|
| on disk | 911 B a round, 2.91 GB |
| read 1 / 100 / 1,000 rounds | 5.1 / 4.4 / 9.8 ms |
| open the store | 2.0 ms |
| from launching the processes to saving, without the check of many notes | 1.4 s |
| an empty station catches up | 83 s |
| longest gap between saves meanwhile | 0.18 s |
| `verify` / `backup` | 15 / 21 s |

```
python -m benchmarks.store_three_years /tmp
```

At a start SQLite checks every table but `rounds`, which takes 0.4 s for 120,000 notes and 6 s for a million.

## The tables of format 1

| table | holds |
|---|---|
| `meta` | `version`; `identity` (log id, start time, site fingerprint, station names); `state` (term, end of the log, proposal, whether data was lost); `saved` (the end of the log again, for readers); `disks` (which of each station's disks is the present one); `gaps` (where the placeholders are); `unfinished` (whether a replacement has yet to check them) |
| `rounds` | `number`, `previous`, `digest`, and `body`, the encoded decision with its name, time and revision |
| `notes` | the same, with `id` and `rounds_before` |
| `pending` | the station's queue of verdicts, by position |
| `damaged` | what a row held before a repair or a placeholder; and, with `chain` = `late`, the late verdicts that a version before 0.4.0 kept apart, which are saved at the next start |

A late verdict is the note `late-` and its digest. The notes `clock-ID-0`, `clock-ID-1` and so on hold each amount, other than 0, by which that clock's ticks have been ahead of their numbers.

A placeholder's `body` ends with the bytes `placeholder` and the digest of `["placeholder", record]`, where the record
is the row without these two, after a tag of 0 for a round or 1 for a note.
