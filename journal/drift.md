# Drift: each gauge against its own year

The k-th distance does not see 30 gauges that fall alike, or a creep of a microstrain a week. docs/archive.md has the rule. This entry says why it is that rule, and how it gets from the archive to an alarm.

## The rule

A design study compared four rules on simulated seasons of 240 strain gauges and 60 frequencies, with lag, sun, traffic, gaps and gauges that wander. Its generator is not in this repository, and all its figures are assumed.
These are its median days to the alarm on 20 seeds, from hourly medians.

| rule | false pages in 1,000 gauge-years | creep of 1 microstrain a day | of 0.25 | 30 gauges by 15 | a step of 20 |
|---|---|---|---|---|---|
| The calibrated baseline, less the channel's median | 1.7 | 31 | 102 | 57 | 22% found |
| The same, over the gauge's own scatter | 1.8 | 33 | 124 | 16 | 5% found |
| The change since last month | 4.1 | 14 | 28% found | 9 | 7 |
| **The gauge's own year** | 2.3 | 17 | 53 | 9 | 7 |

The archive has six medians a day, not 24. So the chosen rule was played again on fresh seeds, with three ways to make a day.

| a day is | 60 seasons of 90 days: found of 2,540 | false | 12 of 730 days: found of 494 | false in about 6,200 gauge-years |
|---|---|---|---|---|
| The median of 24 hourly medians | 2,320 | 0 | 473 | 4 |
| **The median of six blocks** | 2,317 | 0 | 472 | 3 |
| The mean of six blocks | 2,328 | 0 | 474 | 5 |

The mean finds a few more and errs a little more, and one wild block would move it. The median stays.

Backtests of the product on ten further seasons of 90 days found 376 of 409 damaged gauges, where the hourly rule found 377, and neither raised a false alarm. On two of 400 days it found 77 of 83 against 78,
and both raised the same one false alarm. Three of the four that only the hourly rule found were steps of exactly `drift`. The fourth was a fall of 15, which that rule put at 10.9 and this one at 9.0.
The product found two that the hourly rule missed. Of the alarms that both raised, 95% came within a day of each other.

## From the archive to an alarm

| option | verdict |
|---|---|
| The alarm rules read the medians themselves | Not built. Their checkpoints would hold a year of every sensor, 35 MB for 6,000, and a start would wait for the fits |
| Each station raises its own alarm from its cache | Not built. Stations would differ in ids and times |
| **A daily check, saved as a note, from which the alarm rises** | Chosen. Its id follows from the last check's, so every station may offer one and the log takes the first |

A check keeps no state but that note. It judges every day for which medians have come since the last, so a monthly upload or a backlog raises what it would have raised in time.
Resets are read from the saved alarms. The alarms' own part is one latch and one method.

Fitting 4,200 lines to a year takes 8 s of CPU. A week's lines are therefore remembered until a late median falls into their year, and a further check takes 0.4 s.
A run of days is sought over `drift_days` and a week. Only a sensor whose run reaches back that far is followed for a further year.

## Decisions that could go either way

- **A new baseline first started the past afresh.** Nothing in a site's files tells a new gauge from a new calibration. That was wrong: see [drift that goes on](drift-goes-on.md).
- **The alarm is dated by the day that completed its run,** like other alarms by their readings. A backlog's alarms then have the same times at any speed. Its `round` is the last before the check,
  so in a `run` over the radio it can differ between two runs.
- **`back` is always `unknown`.** A reset accepts the present level, so no bulk reset should include it unasked.
- **No gate for released stations.** They cannot read a site that sets `drift`, so none can meet the alarm.

## Wrong guesses

- I took a day that lacks its last block to be rare enough to ignore. It is over only once a later median has come, so the check of that night skipped it, and a seeded test found an alarm a day late. A check now begins one day earlier.
- Triggering a check by the newest median would let one logger with a clock in 2099 end all checks. It goes by the last round's time too.

## What is left

Use on a real cluster found two faults. A report now counts the drift alarms that are dated in its period and were raised after it,
and a drift alarm is `not back`, so that it must be named to be reset. I was wrong above to think `unknown` enough.
`calibrate --from` now leaves out the sensors that have an active drift alarm, unless it is given a sound period.

After a restore, a lost alarm had not risen again when its medians were back. A check was due only once a further day was complete, so if the newest medians came first, the lost ones waited for the next day.
That order reproduces it in a test of the rule, but the real restore was not repeated. Medians that are over two days old now make a check due at once. A mesh's usual ones are younger, and would otherwise cause one every 20 minutes.
