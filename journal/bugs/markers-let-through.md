# Markers of no value were read as values

## Found by

A model testing the input files.

## How it showed

-9999 became an outlier if one cell elsewhere held 200000. A stated -999.9 did so in a column of 32-bit floats, and a
quoted "-9.999E+03" always.

## Cause

The guard widened the channel's whole range by a tenth. Markers were compared only as 64-bit numbers, and quoted ones
only as words, which the quick path for numbers never looks at.

## Fix

Only values within a tenth of the marker can show it to be a reading. Each marker is matched in both widths, quoted or
not. The cost: a true -999 that has no value near it needs `missing = []`.

## Test

`tests/readings/test_misreading.py`, the three tests of markers.

## Attempts that failed

None.
