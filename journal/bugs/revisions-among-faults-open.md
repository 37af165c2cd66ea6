# Revisions among faults leave sensors out, or mislabel a refusal (open)

## Found by

The fault simulation, with `--revisions 3 --upsets`.

## How it showed

In 3 of the 347 seeds from 710000, one to nine sensors were unreached 150 rounds after the last fault. In one more, a
station decided to refuse round 4 under a revision that was due in round 6. No verdict was wrong.

## Cause

The first was not traced. For the second, a station's conductor does not go back to an earlier revision with its rounds.

## Fix and cost

None yet.

## Test

The last two of `tests/soak/test_upsets.py`, which are expected to fail.

## Attempts that failed

None.
