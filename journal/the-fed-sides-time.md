# The fed side's time

## The problem

Beside a mesh, a fed round bears the number of the mesh's last round. Six rules took that number, or the mesh's time, for the present: the end of a shelf, the start of works,
the lag of a slow logger, the labels of an alert, the merging of a page, and the rise after a restore. Models that tested with a dead or dated mesh found missed pages and false ones.

## The rule

Each side's tracker has its own schedule of works, with its own lag. Each action carries the true time for the fed side, even if the mesh's readings have other dates.
A `FedClockNote` does for that side what a `ClockNote` does for the mesh. An action on both sides gives each its own shelf or period, and shows the mesh's.

## Options

None of the others was built, for the reasons given.

| option | outcome |
|---|---|
| Go by the last fed round alone, without a clock | Works are often planned while the logger is off, and would then lie in the past. A shelf would not end without rounds |
| A further field in the action's stamp, or in a shelf | These are tuples. 0.5.0 could not decode a longer one during a rolling upgrade. So the time is a further field of the action, and a fed shelf has an `until_round` of -1 |
| A flag in `ClockNote` | 0.5.0 would pass over the flag, and end a dated mesh's shelves by the true time |
| Keep the mesh's count of rounds as a bound on fed shelves | A mesh that catches up would end them early |

At first the new rule also applied to the actions of 0.5.0. That changed the served end of an archived shelf, so those still go by the mesh.
While a station of 0.5.0 leads, it ends a new fed shelf with the mesh's next round, which errs towards paging.

`tests/alarms/test_fed_time.py` tells each story beside a mesh that is dead, live, a year behind and a year ahead, and expects the same events.
