# A round that covered nobody read as exact

## Found by

A model reading the project's records.

## How it showed

After a revision of every zero, a round with no sensor covered was `partial`.

## Cause

Outdated readings counted as reached.

## Fix and cost

Such a round is `refused`, with the reason that no sensor has had its letter yet.

## Test

`test_a_revision_takes_effect_in_time_and_costs_no_sensor_that_it_does_not_touch`.

## Attempts that failed

None.
