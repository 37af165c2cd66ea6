# A file sorted by sensor took quadratic time

## Found by

A model testing the input files.

## How it showed

A day of 6,000 sensors took 45 CPU seconds in place of 7, and two days 147.

## Cause

Each batch touched every round, and so rewrote nearly the whole table.

## Fix

From the first scattered batch on, records wait in a scratch file, and are stored region by region. That costs 28
bytes a reading in TMPDIR.

## Test

`tests/readings/test_growth.py`.

## Attempts that failed

None.
