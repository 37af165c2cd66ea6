# The two passes of the autumn hour were swapped

## Found by

A model testing the input files.

## How it showed

Hourly records, newest first, changed places at 02:00. A shuffled file, a sensor that missed the first pass, and a
file that began in the second were misplaced too.

## Cause

The first row met was taken for the first pass, whatever the rows around it showed.

## Fix

Each sensor's rows within six hours are read forwards and backwards. The passes part where the clock steps back, or
else where that keeps the usual interval. In a file that is in order as a whole, other sensors' rows place the rest. A
row that is still unclear is refused, if its round depends on it. That refusal is the cost.

## Test

`tests/readings/test_misreading.py`, and `test_round_trip.py`.

## Attempts that failed

None.
