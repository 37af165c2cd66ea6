# Revisions among faults leave sensors out (open)

## Found by

The fault simulation, with `--revisions 3 --upsets`.

## How it showed

In 3 of the 347 seeds from 710000, one to nine sensors were unreached 150 rounds after the last fault. No verdict was wrong.

## Cause

Not traced.

## Fix and cost

None yet.

## Test

The last of `tests/soak/test_upsets.py`, which is expected to fail.

## Attempts that failed

None.
