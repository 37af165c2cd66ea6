# Old alarms leave memory

## The problem

The index of alarms is a database in memory, since [a disk had once changed its answers](bugs/alarms-temporary-file-unchecked.md). It held every event for ever, at about
250 bytes each. That is 26 MB after three years of 100 events a day, and some 175 MB for each year of an untuned site.

## The options

Only the last was built. The others lost by argument.

| option | why not |
|---|---|
| Those tables on disk, with a checksum in each row | A search in a damaged table just finds less, and a failed disk would stop the judge |
| Read old events from the log's notes | Findings that were given up and found again are in no note, and a conversion has all its events in one |
| Only the bodies on disk | The rows and their four indexes are most of the size |
| Files of consecutive events | An alarm that stands for a year would have its actions in many files |
| **Files of whole closed alarms, with the index's own tables** | Chosen. Each query runs unchanged on a file, and the pages are merged |

A file is believed only by the checksum in memory, and a lost one has the index made again. Three things make a search cheap. An id holds the round of its rise, so it names its file.
Each file's numbers, rounds and times have bounds in memory. So do the blocks of sensors that it has alarms of.

What the judge or the webhook may need stays in memory: the last week, whatever is not delivered, and all actions, as a key stands for its request for ever.
An operator can still act on a closed alarm. It is then copied back first, so that one place always has all its events.

My first guess was that every query would need its own code for files, and I nearly left the bug. Filing by alarm and not by number is what made the same SQL do.

## What it gains and costs

Three made-up years of 100 events a day on 6,000 sensors, once, in CPU time on a loaded machine:

| | in memory | with files |
|---|---|---|
| The index | 25.6 MB | 1.4 MB, and 7.1 MB on disk |
| Filing it all | 2.1 s | 7.8 s |
| A page of 100 old events | 0.6 ms | 5 ms |
| One sensor's last 100 events | 1.6 ms | 38 ms |
| One sensor's last 100 alarms, as its panel asks | 2.1 ms | 81 ms |

A sensor's panel opens at most a hundred files, however old the log is.

## What left later

Actions, unacknowledged alarms and the events of alarms that stand [all grew without a bound](bugs/actions-and-returned-alarms-stayed-in-memory.md). They now go to the same files.

| what | how it is found | why so |
|---|---|---|
| A returned alarm | Each file counts its own, and the list merges them in. An action on one brings back all of that file's | A list of those that were acknowledged since would itself grow |
| An action that no event in memory names | By the file's range of notes, or by four bytes of its key's checksum | A key stands for ever, and a new one must not open every file |
| A busy alarm's events, but for its first, its last 20 actions and its last of each kind | One row in memory gives the alarm's range of events | The judge and the list read only what stays. A file's own list of sensors would miss those that the alarm gains later |

At first those events left only after a week, and once delivered. But 3,000 moving outliers make 1,000 a round, so they now leave by their number, and the webhook reads them from the files.
