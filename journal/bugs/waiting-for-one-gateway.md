# Waiting for one gateway costs the others

## Found by

A model that compared the tests of two releases.

## How it showed

1. When a gateway first fell silent, that round's verdict came at 27 s.
2. A repair that outlasts the round leaves it `incomplete`, where it was once `partial`.

## Cause

Both came with [keeping a late mesh covered](../station-at-scale.md#whom-to-ask).

## Fix and cost

1. A gateway that answered within half of the last round is held for until 84% of this one, or 25.2 s. One that was slower still gets
   90%. So a gateway whose first Answer leaps from under 15 s to between 25.2 and 27 s now loses that one round.
2. No bug: the manual keeps such a mesh covered. The round can be exact only without that gateway's whole mesh, and so without its proved outliers and their alarms.
   `test_a_repair_that_never_ends_leaves_its_readings_in_doubt_and_its_mesh_covered` requires the opposite of the same round.
   To have both, a gateway would have to break off a repair for an `Ask`.

## Test

`tests/station/test_waiting.py`. The last once required `partial`, against the test named above. A model that wrote neither found it wrong,
and gave its successor: the other gateways are asked in time for their pass, and only the sensor that is sought is unreached.

## Attempts that failed

None was built for the second.
