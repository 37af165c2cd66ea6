# One nearly dead link filled a host's memory

## Found by

A model testing verdicts and revisions.

## How it showed

With one link at a loss of 0.9999, `run` passed 2 GB and did not end. On the planned mesh a rank overflowed.

## Cause

A mesh was timed for its dearest sensor's expected bytes, in usual hops, without a bound: 49 million hops.

## Fix and cost

A sensor whose figure passes 54 hops plus three for each of its true hops counts by its true hops. It is then mostly
unreached, as it would be anyway.

## Test

`test_a_nearly_dead_link_costs_only_the_sensor_behind_it`.

## Attempts that failed

None.
