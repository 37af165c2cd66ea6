# A year's report without reading a million rounds

A report read every round of its period, at about 3,000 a second, so a year took six minutes. Of most rounds it needs only that they were exact, whom they lacked, and what they last listed.

| option | reckoning | verdict |
|---|---|---|
| Decode only each round's head | Reading and checking a record takes several µs, and `too_few` lies behind the channels' lists. A year must take under 19 µs a round in all | Not built |
| Keep a short row for each round | About 10 µs a round in the report, and a further file of a million rows a year | Not built |
| Sum up fixed blocks of rounds | One incomplete round would make a report read its whole block, and 40 such blocks would use up the time | Not built |
| **Outline each stretch of alike rounds** | About 600 outlines a year, with the odd rounds between them read whole | Chosen |

The index decodes every round already, so it makes the outlines. A stretch ends wherever a report would need to know more: at another status, revision or step in time, at a round that comes near a blind part,
and where a listed sensor goes missing. Its last round is given whole. `tests/web/test_report_outlines.py` holds such reports against those of every round, on seeded logs with all of these.
They are the same text, but for the bars of coverage, in which a stretch's few lost readings are spread evenly.

`python -m benchmarks.year_report`, on a machine with a load of about 50 on 32 cores:

| | 30 days | 365 days |
|---|---|---|
| From a station's folder | 1.6 to 2.4 s | 5.0 to 5.8 s |
| From its URL | 2.2 to 2.5 s | not measured |
| From its URL, while it makes `values.sqlite` again | 72 s | 104 to 114 s |

The last row was slow because each of a trend's 150 requests waited its turn behind a block of that filing, which follows a restore. Filing that nobody has asked for now waits until clients have rested for 0.1 s, and for 3 s at most.
In one run each, that took the 30 days from 42 s to 3.8 s. The year has not been measured again.

## Wrong guesses

- The first version kept all outlines in the index, which is in memory. A test that missed readings must not make the index grow caught that. They now go to a file beside each segment of the histories.
- The benchmark first read the folder while its station ran, whose copy of the index was then ahead of the stored log. The report made the whole index again, which took 70 s for ten days with 60 dead gauges.
  A folder without a usable `derived.sqlite` still costs that.

## What is left

A `run`'s folder has no outlines: a season of 8,640 rounds takes 3.5 s. Nor has a site with slow loggers, whose coverage depends on each round, or a stretch with a late verdict.
