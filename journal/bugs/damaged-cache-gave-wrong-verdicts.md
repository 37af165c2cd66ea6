# A damaged cache entry gave wrong verdicts

## Found by

A model testing the operator's tools.

## How it showed

One flipped bit listed a healthy sensor, a zeroed sector hid a crack, and an entry cut short gave a traceback, at
every later start.

## Cause

An entry was trusted if a file had its name.

## Fix

Each 64 KiB has a checksum, which every read checks. A damaged entry is built again, also in mid-run, and must come
out the same; if the tables have changed meanwhile, the process stops with that cause. It costs one more pass over a
new entry.

## Test

`test_a_damaged_entry_is_built_again_even_while_it_is_in_use`.

## Attempts that failed

None.
