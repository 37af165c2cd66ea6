# A feed judges by the records' own times, and repeats each verdict until it is saved

## The problem

Appending to a logger's file did nothing. Through the example gateway, batches of ten records left nine rounds in ten `refused`, a restart lost a record,
and an overload that a logger had buffered in an outage was never judged. The cause is one: the gateway port runs on a radio's clock.
A round is open for its own length, and an Answer gets no receipt.

## Who judges

| option | result |
|---|---|
| The feed is a `Port` that answers queries, with a second path for late records | Not built. Without a receipt it cannot know whether a round took its record, so it must lose or repeat. With one, the second path does everything that the first does |
| The feed sends values, and each station judges them | Not built. Stations under different revisions would make different verdicts of one record, and the log would save both |
| **The feed judges with the backtest's code, and sends named verdicts** | Chosen. The log already saves a verdict once by its digest, and already makes one late if its tick has passed. The station needed about 100 lines |

The price is that a cluster has one feed, and no radio gateway beside it. The gain was larger than we had expected: a stop of the feed or of all stations
makes no `refused` round and no late verdict, as time stands still with them.

The spool takes raw lines, and reads them in a second step. Reading at once would need the log's revision, so a file that was truncated while no station was up
would lose its lines. It also lets a line with two meanings wait for the revision that decides it.

## When a round closes

| rule | batches of ten | one dead sensor |
|---|---|---|
| An allowance of one round | Nine rounds in ten are refused, and a false `unreached` alarm rises | Each verdict is a round late |
| An allowance of twelve rounds | Whole rounds | Each verdict is six minutes late, or twelve hours with hourly records |
| **Half a round for missing sensors. An empty round is refused only when its alarm is due** | Whole rounds | Each verdict is half a round late |

The first two were reasoned out and not built. Silence counts from the last *arrival*. Counted by the records' times, a logger whose clock is three minutes slow would be late for good after one outage.

Records from the future were first to be late verdicts on a clock of their own. But an empty log takes any verdict as its round 0, and would then refuse every tick up to the next such record. They are held back instead.

## Reading

This was the reader until 0.4.1. [Declarations](declared-sources.md) have replaced it.

A whole file is refused for one fault, and a live one cannot be. A batch that the reader refuses is halved until the faulty lines stand alone. `ERR` and doubted markers cost only their cell.
What earlier lines have proved, such as the order of a date, is kept. Otherwise a file that was read on 31.03. would stop on 01.04.

## What went wrong

| found by | fault | now |
|---|---|---|
| `benchmarks.feed_faults`, seed 2 | A first file came and was rotated while the feed was down. There was no cursor yet, so its record was lost | The feed records when it first looked |
| Random damage, 8 seeds of 150 | Two first lines that ran together made every later line look short | Such lines are no sample |
| A test of autumn's hour | Equal texts shared one time, so a backlog lost the second hour | Times are settled by row |
| A logger's outage with a station down | The leader awaited that station for 65 s, as it might have judged the refused rounds | A feed's drafts are `final` |
| A broker that refuses MQTT 5 | The client's thread ended at an exception, and the feed went on without it | The feed runs that loop itself |

Of 165 respellings of a wide, a long and a TOA5 file, fed 45 bytes at a time, none gave a wrong value. Two TOA5 files with a blank second row were refused, and are read now.
Six with numbers such as `(58.03)` give no reading and a warning, where the file reader refuses the file.

## Speed

Single runs on a shared machine, at a load of 15 to 26. Runs of one version differ by up to a third.

| change, by itself | before | after |
|---|---|---|
| Values are encoded by columns, and a header is sought only in a line's first 200 characters: the feed's CPU for 480 rounds of 6,000. The profile gave them 32% and 11% | 8.1 s | 4.1 s |
| A burst of messages is spooled whole: a live round of 6,000 messages | 1.36 s | 1.24 s |
| The client's own thread sends the acknowledgements | 1.24 s | 1.02 s |
| Only a message's topic, payload and number are kept | 1.02 s, 273 MB | 0.79 s, 90 MB |

The client alone takes 0.32 s for those 6,000, mostly to make each message's MQTT 5 properties. MQTT 3.1.1 has none, but it cannot raise Mosquitto's window:
a subscriber that paused during the burst got 1,020 of the 6,000 under 3.1.1, and all of them under 5. So 3.1.1 is only the fallback.

A small site's backlog goes at 830 to 1,150 rounds a second, also with 100,000 rounds. The stations are the limit: the feed takes 0.4 ms a round, and the leader 1 to 1.6 ms for the log, alarms and trends.
Live records wait behind a backlog, since rounds are in order. A folder of 10,000 files takes 12 s to read, and 0.09 s for each later look.

## An overload across the end of an outage

Late verdicts and rounds had separate timers, so two late records and one timely record of an overload raised nothing.

| option | outcome |
|---|---|
| Hand the late timers to the next round | Not built. A long backlog is judged in batches between live rounds, so its end can come after the round that follows it |
| Replay the neighbouring rounds from the log into the late timers | Not built. The rules would have to read the log, for every late verdict |
| Keep the latest listings by clock and tick, and credit a timer with all that adjoin | A late verdict on a saved round then counted that round twice, and raised an alarm after two listings |
| **The same, but only the verdict that completes `on_rounds` ticks running is credited** | Chosen, in `alarms/streaks.py`. An overload that flickers across the end is still counted apart on each side |

## From the writing to the saved round

These are from `python -m benchmarks.feed`, with three stations on one busy 32-core machine. Each is the worst of three runs, from the writing to the saved round.

| source | a live round, median | a backlog |
|---|---|---|
| 8 sensors in a file | 0.13 s | 24 s for a week of 30 s rounds |
| 6,000 sensors in a wide file | 0.20 s | 7.7 s for four hours |
| 6,000 sensors in a long file | 0.22 s | 7.1 s for 50 minutes |
| 6,000 sensors, with an MQTT message each | 0.84 s | 3.6 s for 30,000 messages |

## A logger's clock that is set back

Its next records fall in rounds that have one already, and look like a fast logger's spare records. They were dropped until the clock had caught up.

| option | outcome |
|---|---|
| Judge a second value for the very same time | Built first. It finds only steps of whole intervals |
| Judge every record that is older than its sensor's latest | Not built. A fast logger's file that is read again would give a late verdict for each spare record |
| **The same, but remember each round's spare times** | Chosen. They are kept for the round, not for each sensor, so a logger with one record a round stores none |
