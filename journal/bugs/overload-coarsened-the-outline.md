# One overload value coarsened an imported outline

## Found by

A model testing the input files.

## How it showed

One cell of 9.9e37 made the resolution 10 in place of 0.001, so that all readings became equal.

## Cause

The resolution was coarsened towards the largest value, even if that could never fit.

## Fix

Only values that can fit count, and a resolution coarser than 0.001 keeps seven digits of a typical value.

## Test

`tests/readings/test_misreading.py`: `test_one_wild_value_does_not_coarsen_an_imported_outline`.

## Attempts that failed

None.
