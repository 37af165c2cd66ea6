# A live source is declared, and only the proposer guesses

## The problem

The feed read each batch with the whole-file reader, under one `[readings]` for all loggers, and guessed anew each time. Each fix added a guess, and the fixes did not converge.
It dropped every key that it did not know. So `"measurement": "temperature"` put a temperature in the place of a strain, and a slack hanger raised nothing. `"quality": "bad"` with a filler of 0 raised an alarm.
Nested JSON, which is what LoRaWAN servers and Campbell's loggers send, was not read at all.

## The design

`layout.py` turns a declaration and a header into a plan, and reads each row by it. A JSON record is flattened, so its keys are its header, and the same code reads it.
`propose.py` has the guesses. `add-source` shows its proposal, and `pins.py` keeps it for a source that nobody has declared.

| question | options | choice, and why |
|---|---|---|
| When may an undeclared line be read? | Hold all until three records agree; or read each cell that has one meaning at once | At once. Holding would delay a logger of 10 minutes by 20, for ISO times and plain numbers too. Three records pin a meaning only for the cells that have two |
| What does an unknown column of an undeclared wide table hold? | Its line; its own cells; nothing, as before | Its own cells, unless it looks like a flag. Holding the line would blind each TOA5 logger with a spare channel at the upgrade. A declared source holds the line, unless `spare` lists the column |
| What does an undeclared `quality` key do? | Hold each record that has it; or propose `only` | The first was built, and then no round was judged though seven gauges of eight said `good`. Now `only` is proposed, and what it leaves out is held, as nobody has confirmed it |
| How is an unmapped key known beside arbitrary expressions? | Let `records` reshape all; or take the keys from each expression's syntax tree | From the tree. Reshaping would hide just the keys that matter. Keys outside `records` are the envelope, and are not looked at |
| Presets | JMESPath alone; a function each | Functions. JMESPath can neither carry SenML's base fields along a list, nor pair CSIJSON's fields with its values |
| A usual marker such as 999 | Judge it by the channel's earlier values, as before; or hold it | Hold it, unless its own line has a value within 10. A line's meaning must not depend on others, and a true 9999 was lost before |
| Rotated copies of an undeclared file | Only fixed names; or also pin a glob where known content turns up | Pin it. With fixed names only, `olddir`, numbered copies and moving links would need a new command line. A declared source only gets the warning. A first file that was rotated elsewhere unseen is no longer guessed |
| Where may a revision lead the feed? | Anywhere; only where its own machine has named | The latter. Otherwise whoever may revise could have the MQTT password sent to their own broker |
| Autumn's repeated hour | Bearings in each held piece, as before; a table of the lines that were placed | The table. A held line finds its own place there |

These lost before any of that was built:

- **Raw records in the replicated log, acknowledged only then.** With the pair down, Mosquitto stops delivering after 65,535 messages, or 20 under MQTT 3.1.1, so pages would stop. And 6,000 sensors would add 20 to 59 GB a year.
- **Sensor and time alone as a record's identity.** It drops true records after a clock is set back.
- **A library in place of the proposer.** On 235 files, `csv.Sniffer` found the separator in 170, and DuckDB the times in 103.

## Two truths with the same bytes

| the bytes | either | or | the feed |
|---|---|---|---|
| `1801801030000` as a logger's first time | Milliseconds | `180`, cut, and the next line's seconds | Holds it until `time_format` or three records decide |
| A last line without its end | A finished file | A cut number | Holds it, unless the source has `whole_files` |
| `headings` that rename a column which is a sensor's | Meant for this logger | Meant for another | Holds that column, unless the table is the only one or has every sensor |
| A ChirpStack uplink with the last one's counter and data | A repeated frame | A steady gauge after a reboot | Reads it. The server drops repeats unless its check is off |
| A headless file whose forerunner was never seen | Any columns | | Holds it until `header` is declared |

## What went wrong

| found by | fault |
|---|---|
| Trials | A damaged line of autumn's first hour made the sound one after it look like a step back. Now an unsound line decides nothing for a sound one |
| Trials | A late declaration in the repeated hour let new lines be placed before the held ones. Now each step reads held lines first. That was [not enough](feed-heads-and-hours.md#hours) |
| Trials | A headless copy that began with a damaged line, or that a link had passed over, lost its head |
| Random damage | Any title passed for the end of a cut line, so a sound header that ended in it was cut |
| A test | `"value": [[1]]` was proposed as a value with the unit `0][0` |
| A folder of 3,000 files | Each new file's forerunner was sought among all cursors. That took over 100 s, and takes 0.8 s by an index. It had taken 0.4 s before |

I had guessed that the reader would shrink, as a prototype of 47 lines read 938 of 939 dated files. It grew instead, by about 900 lines. The prototype had no TOA5, temperatures, units, markers, autumn or rotation,
and JSON, presets and `add-source` are new. Most of the remaining guesses serve sources without a declaration: `propose.py`, `pins.py`, `habits.py` and half of `globs.py`. They could go if a release required declarations.

## Speed

CPU time from bytes to stored records, for 6,000 sensors, by `python -m benchmarks.feed_reading`. These are single runs of both versions at once, at a load of 33.

| µs a record | 0.4.1 | now |
|---|---|---|
| Wide table | 1.8 | 3.4 |
| The same with decimal commas | 4.1 | 5.7 |
| Long table | 18.6 | 19.9 |
| One flat message for each | 98 | 118 |
| One ChirpStack uplink for each | not read | 83 |

By the profile, the wide table's time is two fifths for storing its records, which now also holds them against the limits, and a fifth for its head, mostly once. A live round of 6,000 takes 20 ms, so this was left.

That was the wrong thing to time. A backlog comes in few steps, but a live logger gives a step for each line, and each step went through all 6,000 columns in Python and parsed the head again.
Live, a record took 9.9 µs against 0.4.1's 4.3, in single runs on a busy machine. By the profile of those 9.9, about 40% went to the columns' terms, which are now arrays that are kept, 10% to the head, which is kept too,
and 5% to looking for rivals where no cell had two records. The three changes were timed only together.

These are three alternating runs each on an idle AMD EPYC. The last three forms go on to the verdicts, on a site with limits.

| µs a record | 0.4.1 | now |
|---|---|---|
| Wide table | 1.92 to 2.15 | 1.59 to 1.75 |
| The same with decimal commas | 1.93 to 2.31 | 1.98 to 2.11 |
| Long table | 11.5 to 14.8 | 12.5 to 13.4 |
| One flat message for each | 60 to 74 | 79 to 85 |
| Wide and live, a line a round | 4.57 to 4.72 | 3.91 to 4.35 |
| 100 sensors at 1 Hz | 45 to 49 | 56 to 62 |
| The same, with one beyond a limit | 44 to 48 | 53 to 63 |

Holding every record against the limits costs a fast logger at most a quarter more, and such a logger takes 0.6% of a core. Flat messages stay a third dearer, at half a second for a round of 6,000.

Of 134 respellings of a wide table, a long one and a JSON message, none gave a wrong value. Those that were not read were named with their cause.
