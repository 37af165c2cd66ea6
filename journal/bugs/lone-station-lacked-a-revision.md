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

They also showed as `refused` until they were saved. `/api/pending` now shows each verdict. Only a restore loses a revision, so a station still withholds them
if it is on a backup, or its log has been through an accepted loss.

## Test

`tests/launch/test_lone_station.py`, and from `borrowing` on in `tests/station/test_reach.py`. Also `test_a_lone_station_shows_the_verdict_under_a_borrowed_revision_while_it_is_pending`.

## Attempts that failed

None. Holding the verdicts in memory was weighed: a restart would lose them, and a leader could refuse their rounds first.

Showing the verdict while it is pending was built in 58cd4b1, and undone when the promise check's `restore` failed on it. The checker was right: a station that had been rebuilt from a backup
listed rounds as exact under the lost revision, and they were saved as `refused`. That station's disk did say that it had been restored, and the fix did not ask.
