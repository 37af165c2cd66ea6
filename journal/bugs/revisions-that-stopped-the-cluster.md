# Confirmed revisions and legal sites stopped the cluster

## Found by

Models testing verdicts, the stations and the clients.

## How it showed

A cluster on another protocol than the detector saved a revision, and its hosts never started again. After a wired
gateway was retired, renamed or added, no cluster file fitted. A moved or re-encoded `events.csv`, or names swapped
between a sensor and a gateway, ended the hosts at the next revision. Real gateways stopped when a generated site's
readings ended.

## Cause

One piece of code accepted a revision and another played it. The stations never looked at the protocol. `gateways = N`
was held against the rows of the folder, while gateways keep their numbers. Each revision read `events.csv` from the
disk again, in its own encoding.

## Fix and cost

The planned mesh [now follows revisions](planned-followed-no-revisions.md). Stations refuse them on the baselines, and a host whose log already holds such a revision plays revision 0. A
real gateway keeps its row, a new or renamed one takes a free row, and a row beyond N is a warning. Events are read
once, and those that no longer fit are left out with an error in the log.

## Test

`tests/station/test_playable.py`.

## Attempts that failed

None.
