# One short-lived sensor set the interval for all

## Found by

A model testing the input files.

## How it showed

A gauge with two values turned 12 hourly records into 1,321 rounds of 30 s, with a false alarm on every sensor.

## Cause

The interval was the least of each sensor's own, and at a tie an irregular one won.

## Fix

An interval counts only if a tenth of all gaps between readings have it. Where most sensors miss records, gaps that
are multiples of one interval are regular. The cost: a faster sensor with under a tenth of the readings has its extra
records passed over, with a note.

## Test

`tests/readings/test_misreading.py`: `test_one_odd_sensor_does_not_set_the_interval`.

## Attempts that failed

Trying the multiples always: one first record half an interval off the grid then halved the rounds. They are now tried
only if under half of the gaps are regular.
