# Settings were accepted and not used

## Found by

A model testing the input files.

## How it showed

Beside a `round` column, `start_time` and `interval_seconds` were ignored, and the rounds were dated 2027-01-01.
Further columns of links.csv got no note.

## Cause

Only a file with times looked at the settings of time.

## Fix

Those two now date numbered rounds. A setting that the file has no use for is noted, and so is what is not read of the
links.

## Test

`test_numbered_rounds_are_dated_by_the_settings_and_the_others_are_noted`, and `test_round_trip.py`.

## Attempts that failed

None.
