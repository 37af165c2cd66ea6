# Ordinary files were refused without their cause

## Found by

A model testing the input files.

## How it showed

Parquet durations gave a traceback. Times in a pandas index, `Strain(1) (µm/m)`, headings on two lines, hours and
minutes elapsed, and NUL bytes after a loss of power were refused with advice that could not work.

## Cause

The index was dropped first; the unit was sought from the first bracket; the header was read as one line; and the rest
fell to the general refusal of a time.

## Fix

All are read, but for hours and minutes without a day, whose refusal now names two cures that work.

## Test

`tests/readings/test_misreading.py`, and `test_headings_may_run_over_two_lines`.

## Attempts that failed

None.
