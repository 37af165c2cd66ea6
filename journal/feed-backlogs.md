# Live records go before the feed's backlogs

## The problem

A logger of eight gauges delivered four days, which is 0.5 MB, to a feed of 6,000 sensors. A live overload then paged after 21 to 96 s, and the spool took 3.4 GB.

- The feed judged nothing while any piece was unread, and read all pieces in one line.
- Each round that had a record stored a cell for every sensor. So reading, which should be the quick part, wrote 144 KB for each line of 43 bytes.
- A block's medians were made in one call, on the thread that judges.

## Where the time goes

These are single runs of `benchmarks.feed_backlog`, with a feed and three stations as processes, on 32 cores that carried a load of about 50. So CPU times are up to twice those of an idle machine.
The overload comes one second after the four days of eight gauges.

| | before | after |
|---|---|---|
| From the overload to its page | 29.1 s | 0.3 s |
| The feed's CPU time until then, with its start of about 3 s | 30 s | 3 s |
| What it waited for | The feed's one thread, which was storing empty cells | The next look at the file, a slice, the pair's sync and the webhook |
| The stations meanwhile | Waiting for the feed, with 7 to 8 s of CPU since their start | Not timed apart |
| The spool at the page, with its write-ahead log | 3,346 MB | 11 MB |
| Until the whole backlog is saved | Not run | 87 s, with 17 MB of spool |

The least time for the page is about 0.1 s: half of the 0.1 s between two looks at a file, and four syncs. It is the backlog's end that comes last, and the stations that it waits for.
They take 56 and 67 CPU-seconds for it, and the feed 41. In one process, a day of it costs the feed this:

| phase | before | after |
|---|---|---|
| Reading, in one step | 2.8 s | 0.09 s |
| Judging, in 132 steps | 5.7 s | 5.0 to 5.9 s |
| Medians, and their longest step | 0.7 s, 0.7 s | 1.1 s, 0.5 s |

At larger sizes, afterwards:

| the overload is behind | size | page | the feed's memory |
|---|---|---|---|
| A month of its own eight gauges | 3.7 MB | 1.4 s | 110 MB |
| A day of its own 5,000 gauges | 58 MB | 1.9 s | 195 MB |
| A day of 6,000 sensors, with the feed's start | 69 MB | 4.2 s | 183 MB |
| Four days of those | 277 MB | 15.7 s, before the search for headers was made quicker | 188 MB |
| Four hours of its own 50,000 gauges, among 60,000 | 98 MB | 6.5 s | 330 MB |
| Four hours of 60,000 sensors, with the feed's start | 125 MB | 8.6 s | 331 MB |

The last of those was all saved after 88 s. By then the feed had reached 429 MB, the stations 280 MB, and the spool 652 MB.

## The design

| change | its own gain | its cost |
|---|---|---|
| A round stores only the cells that have records, and an arrival reads only its own (`stored_rounds.py`) | A day of eight gauges among 6,000 is read in 0.09 s, where it took 2.8 s, and its rounds take 0.8 MB, where they took 415 MB | None found. Rounds of 0.5.0 are read as they are |
| Each source has a queue for its bulk and one for the rest, and they share each slice (`queues.py`). Rounds are judged between slices | Another logger's overload waits for one slice, however long the backlog is | A round beside an unread backlog lacks its sensors, which are `awaited` and give a late verdict |
| Late rounds just before the head go before older ones | A live record that is a few seconds late no longer waits for thousands of late verdicts | Their reports of motion and learning wait for the older rounds |
| A live overload passes over a long wait of rounds (`Rounds._next_places`) | After a day's stop of 6,000 sensors, the page comes after 25 s, where the rounds took 52 s | Those rounds become late verdicts, so they raise no `unreached` alarm |
| The end of a long queue is read first (`tails.py`) | That page comes after 4.2 s. Behind 58 MB of its own logger it comes after 1.9 s, where it took 32 s | A record off its round's time is withheld until the backlog has been read, and gives only peaks meanwhile (`backlogs.py`) |
| Medians are made a chunk of columns at a time | A block of 60,000 sensors holds up live rounds for 1.8 s at most, out of 7.8 s in all | Each chunk reads all of the block's rounds, which is two thirds of its time at that size |
| The book of medians stores runs of columns and no absent temperatures, and compresses its batches | That day's medians take 0.7 MB, where they took 4.1 MB | None found |

A station also listed all fed rounds at its start. It now counts them, which for a year's million takes 0.2 s in place of 0.6 s and 42 MB.

The day of eight gauges now takes 610 bytes a round, which is 14 times its lines of 43 bytes. About 380 of those do not depend on the gauges, so a single gauge takes 27 times its lines of 15 bytes.

Reading JSON had become slower than in 0.5.0. Like records now share their header, a topic's level needs no JMESPath, and no garbage is sought amid a slice, which alone had taken a fifth of the time.
These are CPU times in µs a message, the least and the greatest of four runs of `benchmarks.feed_reading` in turn, on a busy machine:

| form | 0.5.0 | before | after |
|---|---|---|---|
| flat | 75 to 84 | 85 to 126 | 36 to 62 |
| ChirpStack | 64 to 85 | 127 to 148 | 70 to 90 |

## Options that lost

| option | why |
|---|---|
| A late verdict of peaks ahead of its round, in place of the leap | Not built. The alarms place a late verdict from the future before all others, and its reading would be served twice |
| Only peeking at a tail, and having the stations page its overload ahead, unsaved | Not built. The log would then be the same in any order of reading, which is where most of this design's bugs came from. But it needs a new message and a new way to page, and the alarm could not be acknowledged until the backlog had ended. It is the design to try if such bugs go on |
| Judging every ready round between slices | Not built. Two loggers' backlogs would make partial rounds, and twice the verdicts |
| The shortest queue first, with a queue for each file | Not built. A folder of daily files would be read in the order of their sizes |
| zlib for the list of a round's columns | Tried. It took 10 ms a round of 60,000 sensors, which was a ninth of judging. Runs of equal steps take under 1 ms |
| Judging only a late round's own columns | Not built. The feed takes 41 CPU-seconds for the four days, but each station takes 56 to 67, so the backlog would end no sooner |

## What went wrong on the way

Reading a tail first changed answers in three ways. `benchmarks.feed_trials` showed each, once slices and pieces were shrunk to a few hundred bytes: 18 of its first 53 seeds failed.

- **Autumn's hours were swapped.** A tail's lines waited among the held ones, and the backlog's then queued behind them. Such a piece now stays where it is.
- **A round took a fast logger's wrong record,** as the tail began within it. That round was made to wait for the rest, which an overload could still cut short.
- **A clock that was set back passed for a fast logger.** The tail must not make its backlog look late, so it stored no latest times. They are now kept apart until the backlog is read.

Four more were found later, each where something depended on the order of reading: [a round's nearest record](bugs/backlog-left-a-round-a-record-that-was-not-its-nearest.md),
[refused rounds](bugs/unread-rounds-were-refused.md), [a further header](bugs/tail-was-read-under-the-old-header.md) and [a stand-in](bugs/stand-in-was-held-as-a-namesake.md).

All of those came from what a tail left behind it, or took out of the queue. So a tail is now only a look ahead: it stays, and is read again in its turn, and nothing is held before that.
`benchmarks.feed_trials --tails` plays a backlog with and without it. The leap had its own bugs, each where something still expected rounds in their order:
[peers](bugs/an-overload-had-rounds-judged-without-a-logger.md), [stuck gauges](bugs/a-gauge-that-stuck-in-a-backlog-was-not-reported.md), [awaited sensors](bugs/late-verdicts-beside-a-backlog-paged-unreached.md) and [a new spool's revisions](bugs/a-new-spool-gave-a-gap-the-old-zero.md).

The telling `leap` holds rounds that are passed over against the truth. Like late records, they may raise an alarm some rounds later.

## What stands in the way

- **A file is copied into the spool before its end is read.** That goes at 150 MB a second at best, and a broker's queue comes only in its own order.
- **A further header that looks like a record bars a tail** until the backlog has been read up to it, at about 3 MB a second.
- **A new spool reads the whole log before it judges,** and so does one after a restore.
- **The table `late` keeps 100 bytes for each late verdict.** The log finds a late verdict only by its digest, and a forgotten round needs its verdicts. A bound needs an index by time at the stations.
- **Judging still takes time for every sensor in each round:** 1.7 ms for eight gauges among 6,000.

Two other tables needed no new bound. `blanks` is pruned with the rounds' records. Batches of medians under a lost revision pass to the revision that takes its place, and a wired gateway makes no further ones.

## On an idle machine

`benchmarks.feed_backlog --page-only` ran three times before and after, in turn, on an idle 32-core EPYC. Behind four days of another logger, the overload was paged after 32.0, 27.4 and 26.0 s before, and after 0.2, 0.5 and 0.3 s now. The spool had 3,350 MB then, and has 11 MB now.
