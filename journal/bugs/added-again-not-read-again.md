# A sensor that was added again got no readings

## Found by

A model testing the core.

## How it showed

A retired gauge was given readings in the host's file, and added again. It stayed in `no_reading`.

## Cause

The host kept its copy of the file whenever that had every name.

## Fix and cost

It reads the file again whenever a revision has a sensor that the one before lacked.

## Test

`test_a_sensor_that_is_added_again_is_read_again`.

## Attempts that failed

None.
