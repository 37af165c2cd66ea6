# A gauge that is mended among failed neighbours keeps its alarm (open)

## Found by

The tests of the promise check.

## How it showed

Three neighbours of a mended gauge were slack. Its alarm stood, and asked for a reset.

## Cause

Where most neighbours have moved, the shift of home is doubted, as it must be under a local load.

## Fix and cost

None, as the readings cannot tell. A load that moves a damaged gauge and its neighbours can give just the same ones, and
neighbours that fail do shift load onto a member. The alarm stands, says why, and can be reset.

## Test

`test_a_gauge_that_is_mended_among_failed_neighbours_clears` is expected to fail. What happens instead is held by
`test_a_gauge_that_is_mended_as_its_neighbours_fail_says_why_its_alarm_stands` and
`test_a_reset_ends_the_alarm_of_a_gauge_that_is_mended_among_failed_neighbours`.

## Attempts that failed

Leaving suspect neighbours out of that doubt cleared it. But then a load on a slack hanger and its neighbours cleared
that hanger too.
