# A leader whose disk hung made the hosts forget a revision

## Found by

A model testing the core.

## How it showed

The other two stations took over, and saved a revision. From then on the host reinstalled every node every 3.5 s, and 19
of 21 rounds were not complete.

## Cause

The fix for restores lets the leader of a pair tell a peer to forget revisions. The hung station's status still said
that it led one.

## Fix and cost

The desk trusts that status only while the replica node's present step has taken under 1 s. That is sooner than any
election. It costs nothing.

## Test

`test_a_leader_whose_disk_hangs_takes_nothing_away`.

## Attempts that failed

None.
