# A feed reads each logger by itself, holds what it cannot read, and asks the log what it covers

## The problem

Kills and cuts lost no record, but ordinary loggers did. Over forty bugs had two causes. The feed pooled its guesses among loggers and deleted what it
could not place. And it inferred what the log held, from one time that any station had told it. [bugs/](bugs/) has a file for each.

Two rules replace that. What a line means depends only on its own logger and the site. Every line gives its records, or is passed over by a rule of the
manual, or is held with its cause.

## Who is a logger

| option | outcome |
|---|---|
| Each file or topic | Not built. A logger that drops a file every half hour would have to prove its date order each time, and would lose autumn's hour between two files |
| The file's name without its digits | Not built. `logger1-0301.csv` and `logger2-0301.csv` would be one |
| **Its source, its header and its sensors** | Chosen. A sensor is wired to one logger. If that guess fails, a habit is lacking and a line is held, but none is misread |

Messages of different loggers are still read together where each can mean only one thing, as a large site sends 6,000 a round.
Markers such as 999 are still weighed by the whole channel's values, since those show what its gauges can read.

## What the log covers

| option | outcome |
|---|---|
| Offer every kept verdict again after a restore, as the log saves each once | Not built. It does nothing for a new folder, and live rounds would wait behind up to a million old ones |
| Ask for each time as its records come | Not built. The log has no index of late verdicts by time, and every round would wait for an answer |
| **Read one short entry for each round and late verdict, once** | Chosen. Only a leader with nothing left to save answers. The entries also give a new folder the log's clock, its grid and each round's revision |

A leader of 0.4.0 does not answer. So in a rolling upgrade a feed that has lost its folder, or whose log was restored, waits for an upgraded leader and says so.
A feed that keeps its folder never asks.

## A file's encoding

A byte-order mark or the site's `encoding` was to decide alone. But a logger that writes UTF-16 puts no mark into the file after a truncation, and lines are cut
before any station has told the site. So UTF-16 and -32 are still told by their zeros, with the same call as for any other file. Leading zeros are skipped first.

## What the trials found

`python -m benchmarks.feed_trials` knows each true value. Its stations and its broker are stand-ins. Once the known bugs were fixed, 8 of its first 40 seeds
failed, 5 of the next run's 120, 31 of a further 600, and 5 of about the next 5,400. Some of those were its own faults. The others were these:

| fault | now |
|---|---|
| A damaged first line of a file without a header passed for a header | A line that names a sensor where records do, or has a time there, is none |
| Held lines were read again in another order, so autumn's hours were swapped | They go by their arrival |
| A rival's verdict came before the late verdict that it included | A rival waits for its round's own records |
| Lines that were read again all seemed to be behind, so their rivals passed for spares | A record that is not close on the one before is a rival too |
| A file was rotated before the feed had seen a record in it | Its folders are searched for copies, and a file that may be one is named |
| A TOA5 file whose first record was damaged lost its title, and so its logger's trail | A file that begins as TOA5 has a head |
| An added sensor's live records began a new trail in autumn's second hour | They go on from its held ones |
| Messages were read form by form, so a failed gauge's second-hour record came before its first hour | Those that need their logger's trail go in their order |
| An added sensor's old readings moved with its later zero | It has the first baseline that it was given |

Since then 5,000 fresh seeds have passed: 2,550 on earlier code, and 2,450 on 2c98d2ff with `--first 7702550 --seeds 2450 --damage-every 10`.

## Cost

These are CPU times of the feed's own steps, from single runs on a busy machine, where runs differ by a third.

| | 0.4.0 | now |
|---|---|---|
| A live round of 6,000 sensors in a wide file | 0.022 s | 0.035 s |
| The same in a long file | 0.07 s | 0.08 s |
| The same with a message each | 0.19 s | 0.31 s |
| A backlog of 200 such rounds in a wide file | 2.0 s | 3.3 s |
| A backlog of 5,000 rounds of eight sensors | 2.3 s | 2.8 s |
| 3,000 lines that are all refused | 0.07 s | 0.6 s |

With a new folder and a log of 30,000 rounds, the next round was saved 3.3 s after the feed's start. That grows with the log.
