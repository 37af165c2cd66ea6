# A refusal names a revision that was not yet due

## Found by

The fault simulation, with `--revisions 3 --upsets`.

## How it showed

In one of 347 seeds, a station refused round 4 under a revision that was due in round 6.

## Cause

A new term can begin at an earlier round than the station has reached. Its conductor went back to that round, but stayed
with the later revision. So it also ignored that round's Answers, and refused a round that it could have judged.

## Fix and cost

The revision now follows from the round: it is the latest under which a gateway has answered by then. A station keeps
eight rounds of Answers under any revision, for the conductor that it may have to make again.

## Test

`test_a_refusal_never_names_a_revision_that_was_not_yet_due` and the test after it, in `tests/station/test_reach.py`.

## Attempts that failed

None.
