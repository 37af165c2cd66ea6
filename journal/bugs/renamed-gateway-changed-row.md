# A renamed wired gateway was cut off

## Found by

A model testing the connectors.

## How it showed

With a lower row free, the gateway moved to it. Its running program was ignored, and every round was refused.

## Cause

A new name took the first free row.

## Fix and cost

It takes the row of the nearest gateway that leaves in the same revision.

## Test

`test_a_renamed_gateway_keeps_its_row_though_a_lower_one_is_free`.

## Attempts that failed

None.
