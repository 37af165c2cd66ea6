# An event for one link hit every link

## Found by

A model testing the input files.

## How it showed

With its ends headed `from` and `to`, a `link_loss` cut off the whole mesh, without a note.

## Cause

The notices of unread columns were thrown away, and absent ends mean every link.

## Fix

An unread column that names a node is refused while `a` or `b` is lacking. Other unread columns, and a value that its
action does not use, are noted.

## Test

`tests/readings/test_misreading.py`: `test_an_events_unread_columns_are_refused_or_noted`.

## Attempts that failed

None.
