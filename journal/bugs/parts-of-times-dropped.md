# Parts of a time were dropped

## Found by

A model testing the input files.

## How it showed

PM was lost after six decimals. Unix nanoseconds were read as time elapsed, and `start_time` was ignored beside dates
as numbers. A Time cell dated 1970 overruled the Date column. A `round` column was numbered anew, and overruled
`interval_seconds`, without a word.

## Cause

`fromisoformat` passes over text after six decimals. The other cases were branches that returned before they looked at
the setting or the column.

## Fix

Only a cell that is wholly ISO 8601 goes to `fromisoformat`. Unix time is known in every unit, and every date refuses
`start_time`. Two dates in a row must agree, unless one is a stand-in. The rest is noted.

## Test

`tests/readings/test_misreading.py`.

## Attempts that failed

None.
