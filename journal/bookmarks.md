# Placing a download by a bookmark

## The problem

A log plays one readings file after another, and must know which record of a new file comes next. 0.3.0 guessed. It kept the values of
16 sensors in about 100 records, weighed how alike a new file was, and combined that with the file's times under every zone that the site
had ever had. That took 840 lines in four modules, and 70 more in the station's desk. Each of about twenty bug fixes had added a rule.
Seven known issues still skipped or repeated records, and [one fix](bugs/zone-set-for-the-repeated-hour.md) had caused one of them.

No rule can be right. A file with a corrected zone and a new gauge factor looks just like a next download. Only the operator knows which it is.
The guessing is whole at 91df9bd, "Let the checker judge a delivery without changes".

## Options

A model, which is not in this repository, played 100,000 loggers' lives. Half had corrected zones, set clocks, mended values and the like.

| placing | misplaced | of those, with readings that never recur: skips, repeats |
|---|---|---|
| By UTC time | 17,043 | 4,096, 2,618 |
| The same, with a zone required | 15,894 | 3,826, 2,449 |
| **A bookmark, three exact cases, and otherwise a question** | 1,942 | 0, 151 |

Going by time fails because a record's time changes when its zone is corrected. [The manual](../docs/runbook.md#a-loggers-next-download) has the rules that were built.

`harness/downloads.py` plays such lives on the real readers, hosts' and stations' placing, and replicated log. Three in four are troubled,
and three in five of those have readings that stick or repeat. Seeds 0 to 1,999 gave:

| | |
|---|---|
| Downloads | 7,944, of which 865 came while the host was with a cut-off station |
| Asked about | 2,873, and none of them a plain download with dates |
| The right record was among those offered | 2,735 |
| Misplaced, though the file could be told from a sound download | 0 |
| Misplaced, and it could not | 55, of which 52 had readings that recur exactly |

The lives catch all ten planted bugs.

## What building it decided

**Hosts place, and stations only save.** A station needs no file, and a download needs no restart of it. It still reads a copy, if it has one,
to check a revision, and in a `run`. `up` does the hosts' reckoning first, on the stopped stores, so a question costs no process and saves no revision.

**A file that has grown keeps its placing.** In the model every change of the file is placed anew. But then a host that crashed after the logger had appended a
record could not rejoin the others. So a host plays any file that begins with the placed one, and a further note records the new length.
The same serves a revision that dates the file anew while the hosts run: they know that it is the file that they opened.

**A placing names the log's length that it was worked out for,** and is void if a round was saved first. Otherwise a returning station's verdicts
could slip in between, and their records be played again.

**An answer counts once.** `first_round` stays in the cluster file, so the note records it, and only a changed one is an answer. But two corrections of one
file need the same `first_round` twice. That is why there is `answer`. An answer never overrules an exact case, so a `--from` left in a script repeats nothing.

**A restored log gets back the placing that its hosts play.** The first version, in "Place a readings file by a bookmark, or ask", stopped such hosts and placed their
file again. That rebooted every sensor for nothing. Starting such a file after the hosts' last round, when the restored log has none, was tried next. It moved records
to other rounds than their numbers, which the fault simulation showed at once.

**An old log** has no bookmark, so its file keeps its place unless the last time, or values in 32 rounds, or 0.3.0's sample contradict it. With only the last
eight rounds, two of the four releases' archives passed a file that was shifted by 20 records, as their last readings are steady. The 32 are now spread over the last 2,000.

**`placed` could not simply go.** 0.3.0's `up` wrote it into every data folder with dates, and an unknown key is refused. It is read and not used.

## Costs

A bookmark adds about 30 bytes to a round, and the zone's name. Each host, and `up`, takes the checksums of the whole file at its start. On a busy machine:

| file | reading it | checksums, a record at a time | a block at a time |
|---|---|---|---|
| 10 sensors, 1,000 records | 0.04 s | 0.12 s | 0.001 s |
| 10 sensors, 1,000,000 records | 14 s | 40 s | 1.3 s |
| 6,000 sensors, 3,000 records | 10 s | 0.6 s | 0.3 s |

The code is no shorter than the guessing was. The rule itself is ten lines, and the rest is the notes, the question and old logs.

## What a restart's reboot cost

A restart used to reboot every sensor, which [has been mended](bugs/restart-rebooted-every-sensor.md).

Each site played four records under `up`, was stopped cleanly, and went on with eight more. Every round before the stop was complete. These are single runs.

| mesh | sensors that each new record lacked |
|---|---|
| A star of 10 | all, then none |
| A disc of 600 | all, 13, then none |
| A strip of 600 | all, 9, then none |
| A disc of 6,000 | all, 1,099 (`incomplete`), 466, 197, 97, 39, 19, 14 |

## A placing that the log lacks

A restored log takes back the placing that its hosts play. At first it took any whose number was above its own. The test of damaged messages
then sent the number 2^31: the leader saved one void placing after another, every verdict became late, and no round was saved again.

| cure | result |
|---|---|
| Believe such a host only if the log has recorded a loss | Failed. Three of the soak's tests roll every disk back with no recorded loss, and saving never resumed. The damaged messages still stopped the log too |
| **The leader seals each placing with a checksum, and stations refuse a host whose placing does not match its seal** | Chosen |

## What a host remembers of played files

A bookmark knows one record, so it cannot show that [an overlap has gained readings](bugs/backfilled-readings-were-passed-over.md).

| where to keep which readings each record had | |
|---|---|
| In each round's bookmark | A station would read back through an overlap of any length while it conducts rounds, and hosts would need new messages to page through it |
| In the placing | Every report of a host carries that, and a file may have millions of records |
| **In the file `played`, in each host's folder** | Chosen. The log and the wire stay as they are |

It has a bit for each sensor and record, under each file's own names and grid, and each channel's last unit.
A host that has lost it asks about an overlap, unless the bookmark shows that nothing was filled in.
