# A station that missed a revision, and was then alone, lost every verdict

## Found by

A model testing the stations.

## How it showed

One station was away while a revision was saved, and the other two then died. It refused every round until one was back, and
those rounds were saved as `refused`.

## Cause

A station took revisions only from the log. The gateways had the revision, but a station without a pair cannot tell one that it
has missed from one that a restore has lost.

## Fix and cost

Such a station borrows the revisions from a gateway, judges by them, and passes them only to [one that restarts](gateway-restart-ended-a-loan.md). Each verdict is synced inside a
refusal, with a digest of the borrowed files. The leader saves the verdict if its log has those very files, and the refusal if not.

The port has two more fields, and a pending round one more flag. Saved rounds are as before.

Those verdicts at first raised no alarm until they were saved. They now raise unsaved ones, as each is true under the revision that
the gateways go by. If a restore has lost that revision, no saved alarm follows. A station that is rebuilding its alarms still passes over them.

Still open: until they are saved, those rounds show as `refused`, as the revision may be a lost one.

## Test

`tests/launch/test_lone_station.py`, and from `borrowing` on in `tests/station/test_reach.py`. One there is expected to fail.

## Attempts that failed

None. Holding the verdicts in memory was weighed: a restart would lose them, and a leader could refuse their rounds first.

Showing the verdict while it is pending was built in 58cd4b1, and undone when the promise check's `restore` failed on it. The station sees the same disk and the same reports whether it has missed
the revision or a restore has lost it. In the second case the round must be saved as `refused`, which breaks the promise that an exact pending round is never
saved as anything worse.
