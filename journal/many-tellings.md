# One truth, told in many ways

Each new part of 0.5.0 was tested with readings that came plainly. Models that tested the release then found about 30 bugs of one kind: the same true readings gave
two answers, depending on whether they came late, beside a mesh, or amid a restore or a revision. No check compared two tellings beyond the alarms.

`python -m benchmarks.tellings` does. It draws one history of 18 or 20 gauges, tells it plainly, and then in a random mix of ways. Both tellings must give the values, medians,
gaps, exceedances, alarms, pages and reports that `harness/tellings/expected.py` works out from the manual. Where only the product can give a figure, such as each rise's
severity, the mix must equal the plain telling.

## Where it drives the product

| option | for | against |
|---|---|---|
| Carry on `side_trials.py` at the alarm index | It takes a second a seed | It has no feed, so no medians, no spool and no restore. It would need the index's insides, which were being rewritten |
| Real processes | Nothing is made up | Drift needs five weeks of records. Only a backlog can give those in real time, so there would be no plain telling |
| **The real feed and a station's real services, with a made-up log between them** | One clock can be set. Figures are read over HTTP and from a webhook, and a restore uses the real command | It leaves out the replicas, the feed's link and the mesh's firmware |

Only the last was built. It takes its mesh's verdicts from `side_trials.py`, whose own trial stays, as it alone has random damage on the mesh too.

On a busy machine, a plain telling took 6 s of one core, or 14 s with the five weeks that drift needs. A profile showed no single cause.
With a step of the feed in every round it took about twice that, so the feed now steps in one round of five. That also gives batches of every small size.

## What it finds in 0.5.0

These runs were of ac2b74e7, with `--only` and the features named, while the trial was still being built. A seed may draw another history now.

| bug | features | seeds that found it |
|---|---|---|
| An added gauge whose held readings stand out stops all alarms | `damage,add` | 6 of 6 |
| Messages that were queued under an old topic are lost | `overloads,topic` | 6 of 6 |
| A retired gauge's records raise an alarm | `overloads,retire` | 5 of 6 |
| Medians are lost after `recover-revisions` | `damage,keep_newer` | 3 of 6; also with `discard` and `no_keep_newer` |
| A median is of a part of its readings | `damage,shuffled,small_spool` | 6 of 6 |
| An outage leaves no gap in the archive | `blackout` | 3 of 6 |
| Fed values are served twice | `live_mesh`, and what is now `follower` | 6 of 6 |
| Late records do not split an exceedance | `lorries,late` | 3 of 7 |
| A gap splits an exceedance beside a mesh | `overloads,outages,live_mesh` | 1 of 6 |
| An exceedance has a false peak | `swells` | 3 of 6 |
| A renamed channel or a respelt unit splits an exceedance | `overloads,rename`, `overloads,respell` | A seed that was picked for an overload at the revision; none of the first 6 with `rename` |
| A recalibration erases drift | `drift,recalibrate` | 5 of 6 |
| A dead thermometer switches drift off | `drift,cold` | 5 of 6 |
| A gauge that reports twice a day never drifts | `drift,tilts` | 6 of 6 |
| Drift beyond the bound of one check rises late | `drift,small_bounds` | 1 of 6 |
| A drift alarm that was reset rises again | `drift,dated_mesh` | 2 of 6 |
| A drift alarm does not rise again after a restore | `drift,restore` | None of the first 6, and both of 2 that were picked for an alarm before the restore |
| A report lacks a drift alarm from a backlog | `drift,backlog` | None of the first 6; two seeds of wider runs |
| An absent gauge pages in every round after a restore | `outages,dying_mesh,restore` | 6 of 6 |

It cannot find these kinds of known bug:

| kind | why not |
|---|---|
| Those of the replicas, their tools, failed disks and cut links | The log is made up, and has one station |
| Those of a mesh's medians and verdicts, and of a wired gateway's medians | The mesh's verdicts are made up, and only the fed side has a truth |
| Rotated files, headers, units, markers, devices and brokers | Its loggers write clean lines. `feed_trials.py` has those |
| Shelves, works and Alertmanager's labels | Its operator only acknowledges and resets, and it pages by webhook |
| Damage that grows, members that fail alike, and heat that hides whether a value is back | Its events lie far from every threshold |
| A stray first record, a true change of unit, a flipped bit in a cache, a report's time before the mesh, `calibrate`, `tune` and the dashboard | It draws or reads none of them |
| Delays and memory | It has no real time |

A drift alarm that waits for the next median after a backlog is a race. One mix with small bounds lacked drift alarms after a backlog, but that was not traced to this cause.

## What it found besides

| bug | features |
|---|---|
| Behind a batch of notes, a leader saved its findings twice, and no station's alarms ever worked again | `dying_mesh,restart,small_bounds` among others, in about one run of three |
| In a backlog, an overload excused an earlier outage | `overloads,outages,backlog` |
| After a restore before the mesh's first round, lasting fed damage did not rise again | `damage,dead_mesh,restore` |
| A renamed channel got a second limit alarm | `overloads,rename` |
| An added fed gauge awaited a letter by radio, which delayed another's page | `damage,outages,add` |
| Beside a dated mesh, a report had alarms from after its period | `damage,dated_mesh` |
| There it also lacked alarms that were reset only after the period | `overloads,dated_mesh` |
| Beside a mesh without rounds, a report has an alarm that was reset before its period | `damage,shuffled,dead_mesh,discard` |
| After slow gauges have missed a reading, a report's availability is 0% without a mesh, and 100% beside one | `outages,blackout,tilts,live_mesh` |
| A sensor that passes a limit just after a renaming does not join the exceedance from just before it | `overloads,rename` |
| An alarm that late verdicts raise has no value from before, so a mended hanger is `not back` | `damage,from_before` |
| With an added gauge, a hanger is `back` that the plain telling calls `not back` | `damage,overloads,swells,drift,add`, in seed 774133 |

The tests list those that are still open. The first showed only with small bounds, and a model then repeated it with the real ones.

## Where tellings may differ

`may_differ` in `trial.py` has every excuse:

- With late records, sensors are unreached meanwhile, and an alarm may be dated later, but never earlier. Each sensor's alarm must still page before the operator's next visit.
- After a restore, an alarm may rise once more, and one whose cause lasts must.
- After a revision of a zero, a channel or a unit, whether a value is back may be `unknown`. It may not be the opposite.
- With a small spool and late records, a median may be a gap. It may not be another number.
- A report does not count the time before the log's first round, and a block without any record has no gap there.
- With small bounds or late records, one day's drifts make several alarms. Only those in which a sensor doubles then rise again. A sensor's first rise and its own doublings must still page.

## Wrong guesses

- **Late blips.** Two brief failures with late sound readings between them add up to an alarm, which no late verdict may end. That is right, so a truth no longer has such blips.
  The first rule for that also dropped brief overloads beyond the wider limit, and so hid the exceedances that late records fail to split. Only the run on 0.5.0 showed it.
- **Random spells are too blind.** A rule for gaps matters only between two overloads of one sensor, so outages and late spells now aim there.
- **One exceedance for a swell.** The manual lets each limit be passed anew by itself. The first computation joined them, and was mended.
- **The station's clock.** Left at the machine's time, it dated a reset a year after its alarm, and reports beside a dead mesh seemed wrong. The station now has the feed's clock.
- **Knowing that a station is done.** No answer says that drift has been checked. The trial waits until the figures are right, or until 100 requests through the station's threads have seen
  no new note. So a false alarm that comes after the right ones is seen only at the next visit, and after the last visit not at all.

## Fresh seeds

A seed takes about half a minute of one busy core, so the 2,000 that were wanted have not been played.
Each run below began after the fixes for the one before.

| first seed | played | failed | causes |
|---|---|---|---|
| 8320000 | 65 | 6 | Three reports after a leap, two answers on what is back after a revision, and values served twice |
| 8330000 | 60 | 5 | Three answers on what is back, a page after a restore, and the reason of a gap |
| 8340000 | 60 | 3 | Two answers on what is back, and an excuse that the trial lacked |
| 8350000 | 45 | 1 | An answer on what is back, for a failure just after a recalibration |

The answers on what is back still differ in about one seed of 30. The README lists three causes: most witnesses have stepped, a late failure takes later values for earlier ones, and no value from before is known.
