# An added sensor could show a negative charge

## Found by

The fault simulation, by a warning.

## How it showed

After a revision added sensors, mesh health could give them a charge below zero.

## Cause

Their record was the median of each figure apart, so more was taken off for dear rounds than had been counted.

## Fix and cost

They take the whole record of the median sensor. It costs nothing.

## Test

`test_an_added_sensor_begins_with_the_usual_charge_of_the_others`.

## Attempts that failed

None.
