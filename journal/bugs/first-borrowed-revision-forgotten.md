# A lone station that had borrowed two revisions paged its alarms again after a restart

**Found by** a model testing the webhook.

**How it showed.** It borrowed a revision, paged an alarm, borrowed a second and restarted. It then paged the alarm under a new id, which was never `raised`.

**Cause.** After a start it knew only the seal of both revisions together, so it passed over the verdicts that were sealed with the first alone.

**Fix and cost.** It works out the seal of each first part of the loan, once for each loan.

**Test.** `test_a_restarted_station_still_knows_the_first_of_two_borrowed_revisions`.

**Attempts that failed.** None.
