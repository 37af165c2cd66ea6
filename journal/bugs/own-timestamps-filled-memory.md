# Readings with their own timestamps filled the memory

## Found by

A model testing the input files.

## How it showed

A day of 6,000 sensors, each with its own clock, took 5.5 GB.

## Cause

Every distinct time was kept as several Python objects until the file ended.

## Fix

Older times are kept compressed, and are read one by one into arrays. Memory still grows in proportion to the distinct
times.

## Test

`tests/readings/test_growth.py`.

## Attempts that failed

None.
