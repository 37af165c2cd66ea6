# Rounds bore one file's times and another's values

## Found by

A model testing the operator's tools.

## How it showed

The readings file was replaced by the next download, and only a host was restarted. Its new values were saved under the
old file's times.

## Cause

Stations date rounds by their own copy of the file, and a host did not say which it had.

## Fix and cost

Each report says how the host's file dates the rounds. A station whose file differs drops that host, and logs both. So
nothing is judged until both have been restarted.

## Test

`tests/station/test_other_readings.py`.

## Attempts that failed

The first version compared under any revision. That locked out a host which had yet to learn of a revised time zone.
