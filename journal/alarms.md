# Alarms: derived from the log, and kept for ranges of sensors

Figures are from `python -m benchmarks.web_alarms SITE` and `benchmarks.web_history`, on a shared 32-core Xeon
under other load.

## The problem
An exact list is too much to read. In one hour of the `steady` reference site the threshold query gave 7,055 flags,
on 178 sensors. Operators need episodes, three stations must show the same ones, and a station must start in seconds
on a log of years.

## Delays
Alarms raised by the centralized verdicts, when the rounds still had to come in a row:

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

## Faults that come and go
A gauge that was far out in two rounds of every three never alarmed, because one good round restarted the delay. Now
good rounds only take the count back. Outlier alarms with the default delays:

| good rounds that take back one bad one | always catches a share above | `steady` | `drift` | bridge, a day |
|---|---|---|---|---|
| the count restarts | nothing below 1 | 124 | 73 | 5 |
| 1 | 1/2 | 127 | 74 | 5 |
| **2** | 1/3 | 134 | 77 | 5 |
| 3 | 1/4 | 137 | 87 | 5 |
| 10 | 1/11 | 159 | 109 | 5 |

One misses a gauge that is out in every other round. Two catches it, for 5 to 8% more alarms on sites whose thresholds
cut through the healthy tail. Missing sensors had the same hole, and got the same rule.

## Alarms that get worse
An acknowledged hanger went from -100 to -500 microstrain in silence. Distance alone does not mend that: another
hanger read 4, 36 and then 6 times d as it neared the deck's readings. But the value alone moves by 100 microstrain a
day with the temperature. Three ways to take the temperature out were thought through:

| option | fails because |
|---|---|
| The shift of the round's histogram | Crowded buckets are not counted to the end, and decoding them makes a rebuild four times slower |
| The shift of the other listed sensors | There may be none, and summing medians from round to round adds up noise |
| **A baseline that creeps after the value** | It leaves a slow creep to the distance, which sees it until the next population is near |

Only the last was built. Alarms raised again, of 134 on `steady` and 77 on `drift`; none of these is a crack that grew:

| least growth, in d | 1 | 2 | **4** | 8 |
|---|---|---|---|---|
| `steady`, `drift` | 11, 7 | 7, 5 | 3, 3 | 0, 0 |

| rounds in which the baseline moves by d | 1 | **4** | 16 | never |
|---|---|---|---|---|
| `steady`, `drift` | 2, 2 | 3, 3 | 3, 3 | 4, 5 |

Eight thresholds would be quiet, but with the bridge's d of 20 that is the whole relief of a cracked hanger. A day of the
bridge raised none again under any of these.

Four thresholds were chosen, and that was wrong: a slow loss that began at d stayed at severity 1 until it reached 5 d. The
least growth is gone, and a doubling is enough. [Hidden outliers](hidden-outliers.md) has what that costs, and a fourth way to
take out the temperature, by the watched neighbours, which now goes first.

An escalation keeps its alarm's id and is sent as `raised`. A new word would not page a receiver that was written
for the first release. A new id would need a `cleared` for the old one, which is untrue. An acknowledgement
that was sent just as the alarm worsened then covered the worse state too, so a request now names the round that was seen.

## New rules on an old log
Stored actions name an alarm by the round in which it rose. New rules move that round: in
`tests/upgrade`, the acknowledged `outlier-4-14` would have become `outlier-4-4`, unacknowledged. Old names could be
mapped to new alarms, but ids that receivers hold would still change, and escalations in the past would lie behind
the webhook's progress and never be sent. A note that switches the rules would race with a new log's first rounds.
So each round says which version stored it, and is judged by that version's rules. What got worse before the
upgrade is raised again three rounds after it.

## Actions are judged at their place in the log
Checking a request before saving it let six pins at once pass a limit of two, and could not stop an acknowledgement from
crossing an escalation. A lock would hold at one station only. A note id for each slot, as revisions have, would serve pins
and nothing else. So every action is saved, and the index decides at its place in the log whether it takes effect. All stations
agree, and a retry under the same key gets the same refusal. A refused note stays in the log, at about 100 bytes.

Actions bore their round's time, and shelves were counted in rounds, to keep clocks out of the log. In a standstill that
misdated them by its whole length. The station that takes a request now stamps it, and the stamp is left out when two requests
under one key are compared. A station's wrong clock misdates an action, though never to before its round.

## Judging with all disks full
A station that could not write took no part, so with all disks full nobody conducted, and a crack raised nothing. Letting the
old leader carry on would have kept its high term at the gateways, against a pair that the others may still form. So a stalled
station conducts only if it hears none that can write, under the low term of a station without a pair. Its drafts are
offered only once they are on its disk, so the log's rules are untouched.

## The webhook's numbers
Receivers were told to ignore a number that is not above their last, and numbers were places in the log. After a new
log, such a receiver dropped everything. Adding the log's id helps only receivers that are rewritten. The log's start
time as an offset fails for a restored backup, which also goes back. So each leader saves its clock as a note, and
later numbers count from there. This is the one use of a wall clock, and within a log a wrong one can only leave a gap.

Links are then numbered 1,000 apart, which leaves room for deliveries that are not saved. The first idea was to put those
above the end of the log. A station that was merely cut off could then have jumped over the leader's backlog. They now lie
just above the last delivery known to be accepted, where at worst they are ignored themselves.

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

Holding runs through rounds that cannot tell has since made the ranges' times 0.21, 0.26, 3.5 and 933 ms.

Arrays win when tens of thousands of sensors are missing with no two adjacent. Ranges were chosen because their state is small
enough to store with every round, which is what makes a restart instant, and their worst case is 3% of a round.

## A sensor's history
A row for each sensor in each run of absence would be 6,000,000 rows for one refused round. A row for each range
cannot be found by sensor without a scan. So a range is filed under the aligned power-of-two blocks that tile it: at
most 46 rows on the largest site, and a lookup visits 23 blocks.

The first rebuild ran at about 1,700 rounds a second. The timers and SQLite's inserts took only 93 µs a round. Most of
the time went on decoding each round's histograms, which alarms never read.
Skipping them gave 6,700 rounds a second.

A run used to end at any round that did not list the sensor, so a restart made an old crack look minutes old. Skipping
refused rounds was not enough, as a rebooted sensor is unreached for some rounds more. Runs now hold wherever timers do.

How the file is kept sound is in [derived-file.md](derived-file.md).
