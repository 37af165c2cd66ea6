# Alarm events are saved in the log

## The problem

Up to 0.3.0 a station worked out every event from the rounds. That had four costs.

- Each change of the rules had to keep the old ones, or stored actions would name alarms that no longer rose. Five generations ran in one engine.
- An upgrade, a restore or a lost `derived.sqlite` meant judging from round 0. The manual said 11 minutes a year. On `web_history`'s year, on a
  loaded machine, 0.3.0 had done 201,216 of 1,051,200 rounds after 26 minutes of CPU, and 49,664 with `--uneven`. Both runs were stopped.
- A record that `--accept-loss` gave up moved later ids.
- A lone station paged ids that the log never came to hold.

## What was built

Every station judges each record. What one record changes is a *finding*. A note holds the findings of a stretch of the log, and counts only if
it begins where the last counted one ends. The tables are filled from those notes alone. Every 2,880 rounds a note also holds the judge's memory.

| option | why it was or was not taken |
|---|---|
| Events inside the round's record | Saving a verdict would wait for the alarms, and an action's events would still need a note |
| Only the leader judges | Every station needs present values, the watch list and a base for its pending alarms. A new leader would begin its delays anew |
| The whole memory in each note | The built-in bridge's is 3 KB compressed, but it grows with each open alarm, and a flood has thousands |
| No memory: go on from the saved alarms | A restart would move the round in which an alarm rises, so no checker could work the alarms out. It remains as the last resort, when the judge and the log disagree |
| Notes fenced by the leader's term | Chaining by place needs nothing from the replica, and lets any station save if the leader's index hangs |
| **Chained notes, and a daily checkpoint** | Taken |

Only the last was built. The others were ruled out by those arguments, not by measurement.

A checksum of all findings runs through the notes. It tells a judge that it has strayed, and it proves that findings which were given up
have been found again unchanged. Findings over 256 KiB go in parts, which count only together. So a conversion is all or nothing.
On real processes, with the leader killed as they started, 5,000 rises of one made-up round were saved once, in three parts.

The costs are a second commit before an action is confirmed, and a log that grows by about 550 bytes an event, with its actions and its webhook's notes.

## Figures

These are single runs, or three where a range is given, on 32 cores at a load of 35 to 70. They were not run in turns with 0.3.0.
The log is `web_history`'s year of the built-in bridge.

| start | alarms answer after |
|---|---|
| The first, with a `derived.sqlite` of 0.3.0 that holds 131,072 events | 2.9 s |
| No `derived.sqlite`, just after a checkpoint | 1.4 to 1.7 s |
| No derived file at all, 2,879 rounds after a checkpoint | 3.6 to 3.9 s |
| The same, before the values' filing was made to wait for the alarms | over 12 s in two runs; 5.1 s with `values.sqlite` |
| Only reading the notes of a made-up year of an untuned site: 385 rises a day, 702,625 events, 984,770 notes | 20 s |

The first row's file was made by 0.3.0's code from the year's first 200 and last 100 rounds, and its events were then copied, as the whole
year would have taken hours. Sensors' histories take 4 minutes a year, extrapolated from 10,000 rounds.

The last row misses the target of 10 s. A third of it is SQLite's inserts, and a quarter is reading and checking notes. To serve open alarms from the
checkpoint while older events are filed would close it, but an action must know every earlier `Idempotency-Key`. That was not built.

To find one day in a store meant checking every round's digest for the sake of its time. Blocks are now passed over by their unchecked times, and a day's
flags take 4.2 s to export from the year. A report still renders every event before its period's end.

## Old logs

The conversion runs the frozen rules, and then hands over their tables. Emitting a finding for each old record was the first plan. Going by the
tables lets it begin from 0.3.0's `derived.sqlite`, which turns minutes into seconds.

The old part ends at the first note of a new station's start, which is saved before any pending round. The rounds' versions alone would have put old
pending rounds under the old rules, which could then clear damage after the upgrade. A lone station serves its conversion unsaved, since the old release
served those events. It saves none before it has seen that end, as its disk may be an old one.

0.3.0's alarm tests were made to write out every log that they built, with that release's answers: 702 logs and 16,809 events. The conversion gave the same
events, alarms, works, pins and batteries for all. `tests/upgrade/logs.tar.xz` keeps 81 of them.

## Paged ids

A station writes each id to a file before it pages it, and tells the log once it saves again. An id whose sensors have another alarm gets `merged`.
Any other is raised. An earlier try took such ids back, and [would have closed a real crack's page](bugs/lone-station-paged-open-alarms.md).
To send `raised` and `cleared` under the second name would have suited old receivers, but reads as an outlier that cleared by itself.
The price of raising is a short false alarm for an absence that the saved rounds have already raised and cleared.

## Numbers of deliveries

The aim was to number them by an epoch and the event, with no clock. That cannot keep the promise that `sequence` rises across a restore: two restores
of one backup hold the same bytes, so they would choose the same epoch. Something outside the log must tell them apart. The clock stays as that witness,
but only at a start, and only as far as two stations' clocks agree. One fast clock then does no harm. With two stations and one unset clock,
a restore at first lifted nothing, where the other's clock used to be enough. So a clock that is before 2020 or behind the log now counts as the one
that is wrong, and the others are believed.

## The time of an action

A stepped clock made a shelf of a minute last a day, because the rounds expose a clock only after two or three of them. Cutting the shelf back to the next
round's time was considered, but a backlog of old rounds would then end right shelves. Stations now ask each other's clocks every second.
The first version broke `replace-station`, which connects as a station and took the question for a bad message.

## Size

`alarms/` had 6,031 lines. With the latch, limits and saved events it had 4,493, against a target of 3,800. It is below that only because the running parts
then moved to `paging/`, so that the station could own them. `legacy/` holds 4,500 more, none of whose functions is unused.
