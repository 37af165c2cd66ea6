# Commas between thousands were read as decimal

## Found by

A model reading the project's records.

## How it showed

In a semicolon file, `1,002` beside `998` was read a thousand times too small.

## Cause

With semicolons the comma is decimal unless a number proves otherwise.

## Fix

In readings, an unproved comma beside a whole number of three digits is refused. Any other unproved comma is noted.

## Test

`tests/readings/test_misreading.py`: `test_a_comma_that_may_mark_thousands_is_never_taken_for_decimal_in_silence`.

## Attempts that failed

Refusing every unproved comma would refuse each clean file with three decimals, which has the very same bytes.

A marker that `missing` lists, such as -999, was at first taken for such a whole number, which refused sound files.
