# A gauge that is mended among failed neighbours keeps its alarm (open)

## Found by

The tests of the promise check.

## How it showed

Three neighbours of a mended gauge were slack. Its alarm stood, and asked for a reset.

## Cause

Where most neighbours have moved, the shift of home is doubted, as it must be under a local load.

## Fix and cost

None yet.

## Test

`test_a_gauge_that_is_mended_among_failed_neighbours_clears`, which is expected to fail.

## Attempts that failed

Leaving suspect neighbours out of that doubt cleared it. But then a load on a slack hanger and its neighbours cleared
that hanger too.
