# A host that had missed the first revision read by the old zero

## Found by

A model testing verdicts and revisions.

## How it showed

A host was cut off from the stations while a zero was revised. Its sensor got the letter from another host's gateway,
stamped its readings as revised, and was a false `certain` outlier.

## Cause

A host had raw values only from revision 1 on. Without them the medium silently ignored a sensor's calibration.

## Fix and cost

Every world has raw values, and a calibration is always applied. It costs nothing more, as there is only one copy of the
readings.

## Test

`tests/sim/test_calibration.py`.

## Attempts that failed

None.
