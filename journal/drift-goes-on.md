# Drift goes on through revisions, dead thermometers and its own alarm

[The first rule](drift.md) stopped judging a sensor whenever it was unsure, and said nothing. Models that used the product as engineers met that in six ways.
The rule now judges every day that has a median, with the best temperature that there is.

## Measurements

These are the seasons of the first entry, on fresh seeds: 300 gauges, with `drift` at 10 microstrain or 0.75%. The rule was given their four-hour medians, and nobody reset an alarm.
Each cell has the damaged gauges that were found, and the sound ones that raised an alarm.

| 12 seasons of 90 days, with 472 damaged gauges | before | after |
|---|---|---|
| Nothing else happens | 432, 0 | 431, 0 |
| Every gauge gets its first `zero` on day 44 | 75, 0 | 431, 0 |
| 741 gauges are replaced, and revised up to two days later | 432, 0 | 431, 0 |
| Three in ten thermometers die on day 30 | 302, 0 | 431, 0 |
| All die | 0, 0 | 423, 0 |
| Every gauge reports twice a day | 0, 0 | 431, 0 |

| 2 of 730 days, with 95 | before | after |
|---|---|---|
| Nothing else happens | 91, 0 | 91, 0 |
| Three in ten thermometers die on day 30 | 90, 118 | 91, 0 |
| All die | 90, 430 | 95, 430 |

A year after the last thermometer has died, the pasts have no temperatures, and the lines are flat. The seasons then pass for drift, as on a site that never had one. [A later fix](bugs/seasons-passed-for-drift-without-thermometers.md) keeps the old lines.

Doublings gave 24 further pages in the short seasons, all for creep. In the long ones they gave 35 for creep, and 5 for damage that had not grown but whose line was up to two years old.

For 2,000 sensors with a year's past, the first check after a start takes 4 to 5 s of CPU as before, and 6 s after a recalibration. A further one takes 0.1 to 0.2 s.

## Options

| question | option | verdict |
|---|---|---|
| A new baseline | Keep the past if `calibrate` made it | Not built. A revision is only files, and people edit them by hand |
| | Accept a day that fits the past either with or without the baseline's change | Not built. Damage that undid the change would be unseen for a year |
| | **Begin afresh only if the raw values step with it** | Chosen. The baseline must move by over half of `drift`, or noise would pass for a step. A new gauge with nearly the old one's zero and another slope can page |
| A day without a temperature | Let any temperature of the past explain it | Built first. With all thermometers dead it found 294, and raised 1,158 false alarms, as a month's past lacks the next season |
| | **A second line, in the channel's temperature. With none, the temperature that the channel's values imply** | Chosen. That may lie outside the past's range only by as much as that range falls short of 30 K, so a whole channel that fails far enough is still seen |
| A thin day | Ask for half of the blocks that are due | Not built. It needs `due_seconds` to be right, and a failing gauge is the one that reports seldom |
| | **One median is enough** | Chosen. It found one gauge fewer of 472 |
| Growth | Hold the sensor against the moving line | Not built. The line follows the damage once that is half of its past |
| | **Keep the line that raised the alarm** | Chosen. The alarm's own figures are the marks, so nothing new is stored. A sensor beyond its furthest 200 must double the least of those |
| A restore | Let the next check find whether the drift lasts | Not built. A drift alarm is never `back`, so it rises at once |

A check with more drifts than fit in a note, or with room for a doubling after a rise, is marked as partial, and the same days are checked again. Stations of 0.5.0 read past that mark.
They raise no alarm again, so a check that repeats the last one's drifts is never partial.

## Wrong guesses

- A check that was given up was thought to block all later ones, by holding their id. Its placeholder has another id, and `test_a_check_that_was_given_up_is_made_again` passed before any change.
- I let medians beyond the last check make the next one due. One that was dated years ahead then brought each day's check before that day's medians. They now wait until the rounds reach them.
- I moved a fed sensor's drift alarm wholly to the fed side, which changed `fed` in events that 0.5.0 had served. Only its clock moves.

## What is left

- A sensor with fewer than 14 days of medians a year is never judged.
