# A revised battery capacity never reached the sensors

## Found by

A model testing the clients.

## How it showed

After a revision lowered `capacity_mah`, every battery ran out without a `low_battery` alarm.

## Cause

The firmware kept revision 0's capacity, and so did not know when to report.

## Fix and cost

A new capacity goes to every sensor by letter, and costs no reading. Every letter is one bit longer.

## Test

`tests/mesh/test_revised_battery.py`.

## Attempts that failed

None.
