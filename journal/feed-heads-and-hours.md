# A headless file follows its series, and autumn's lines keep their order

## The problem

A line's meaning depends on earlier lines in two places: a file without a header needs an earlier file's, and a local time in autumn's repeated hour needs its logger's last.
One seed of the trials was known to fail, and one swap of the hours had been reasoned out. Then 7 of 600 fresh seeds failed, all in these two places.

A test from the manual alone found none of them. It ran nine sources of all formats on real processes, through ten kills, two revisions and a restore, and all 1,382 readings and 6 peaks were served once.
The faults need a rotation or a revision at a particular moment, which only the trials reach often.

## Heads

The trials' loggers never changed their columns, so a wrong head gave the right values. They now turn their columns around from file to file, and only some files have a header.

| what happened | the wrong rule | the rule now |
|---|---|---|
| A link moved on before the feed had seen its first target, and all later files were held | Only files that had been read through the link were its forerunners | The files of a folder whose names differ only by a rotation are a *series*. If any source's link leads into a series, each new file of it follows the latest |
| A link passed a day with other columns while the feed was down. **The next day's values went to the wrong sensors** | A dated file with a header began a stream of its own | The same |
| `Table2_20270301.csv` had no header, and **took that of `Table1_20270301.csv`** | Names were alike if they differed in any digits | Digits count as a rotation's only if the name has no other sign of one |
| A copy with other columns came and went while its name was absent, or was numbered. **The next file's values went to the wrong sensors** | Only a copy that appeared in the very look that found its name rotated was a forerunner | So is one that appears while the name is gone. A numbered one is, once a numbered file has had that logger's content |
| A source was declared between a copy and the next file, which was held | The forerunner had to have begun in the same source | Or it is listed by that source now |

My first cure looked for links among the listed files. A link to tomorrow's file leads nowhere and is not listed, and two old seeds failed on that.

Joining every numbered file to its namesake would have been shorter. But `pier-2.csv` may be a further logger that appeared during an outage, and its header would then be lent to `pier.csv`.

## Hours

- **A second revision erased the past.** Held lines are read again from their first, so their record of each logger's last time begins anew. New lines relied on that same record, and so lost what the mended lines had shown. Mended lines now enter both records. I traced that in one seed, and three more of the seven pass since.
- **New lines overtook held ones** that were being mended, in steps of 64 kB. A line near the repeated hour now queues behind them.
- A logger is known by its headings in any order.

| option for the overtaking | why not |
|---|---|
| Read all held lines before any new one | A million lines that stay held would delay every limit by 20 s at each revision |
| Let new lines wait only while held ones give records | The first steps may have only lines that stay held |
| Let them wait while this machine's clock is near the hour | A logger may be days late |

## Smaller faults

- A date whose time of day was empty was read as midnight. It is held.
- Of a JSON key that came twice, only the last value was read. The decoder cannot report that, so the feed counts the colons of the text and of the encoded result.
- Once the trials checked verdicts of peaks, 2 of about 700 seeds had one that only repeated a rival's verdict.
- In 1 of about 1,400 seeds, a folder that came back old judged a second record again, among more peers. A rival in a round with late verdicts is now first held against those.
  That made one seed hang. A rival that waited for its round's saving asked the log at each step, and displaced the answer for the next. It now asks only once it can be judged.

## What is still open

A logger's very first line, if it lies in the repeated hour and comes over five minutes late, is taken for the first hour. Nothing tells the two apart.
