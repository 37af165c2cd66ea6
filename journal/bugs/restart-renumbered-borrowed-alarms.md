# Each restart of a lone station paged its alarms under new ids

**Found by** a model testing the stations.

**How it showed.** A station that had missed a revision was the only one left, and paged `outlier-20-38`. After a restart it
paged `outlier-20-82` as well, or in its place. It came with 53c25b6, before which verdicts under a borrowed revision raised nothing.

**Cause.** There were two. A start refuses the rounds that it missed under its own log's revision. That was taken for the end of the
loan, so the alarms' state went back to what it was before it. A start also forgets what was borrowed. If the alarms were
asked for before the gateways had lent it again, the earlier verdicts were passed over for good, with any alarm that only they raised.

**Fix and cost.** Only a verdict ends a loan, and a refusal counts under the borrowed revision. Once a revision whose verdicts were
passed over is lent again, the unsaved alarms are worked out afresh. That reads the pending rounds once more.

**Tests.** `test_refusals_after_a_restart_take_back_no_borrowed_revision` and
`test_alarms_keep_their_ids_though_they_are_asked_for_before_a_revision_is_lent_again`.

**Attempts that failed.** None.
