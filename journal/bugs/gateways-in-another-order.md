# Gateways in another order made rounds wrong

## Found by

A model testing verdicts and revisions.

## How it showed

After a revision that only re-sorted `gateways.csv`, one dead sensor made every round `partial` with that sensor counted
as covered, a cracked one unflagged, and 200 healthy ones unreached.

## Cause

Equal paths lead to the gateway in the earlier row, so the order decides whose a sensor is. The stations followed that,
but `resurveyed` did not, so the gateways kept their old sensors. An Answer lists only the differences from its
gateway's own, and a capped count hid the shortfall.

## Fix and cost

`resurveyed` compares each sensor's gateway, and the list of changes names those that move. Each Answer also carries a
64-bit checksum of the sensors that it heard. The station works out the same from the lists, and leaves out an Answer
that differs. That costs 14 bytes an Answer on the wire, and nothing on the air.

## Test

`tests/station/test_ownership.py`, which also keeps the gateways behind on purpose and finds only refusals.

## Attempts that failed

None.
