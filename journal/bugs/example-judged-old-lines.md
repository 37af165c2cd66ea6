# The example gateway judged lines of any age

## Found by

A model testing the clients.

## How it showed

Started before the stations, it judged a dead sensor's only line 16 rounds later.

## Cause

Lines had no times, and piled up until a round began.

## Fix and cost

It keeps each sensor's last line with its time, and leaves out those from before the last round.

## Test

`test_lines_from_before_a_wait_for_the_stations_are_not_judged`.

## Attempts that failed

None.
