# A discarded zero or range left a running feed's medians as gaps

A model testing the figures found it. A feed ran through a restore, and `recover-revisions --discard` gave up a revision that had changed a `range` or a `zero`.
All rounds were judged again, but their medians stayed the gap `revised`. A feed that was restarted during the restore got them back.

A running feed can hear of the loss while it still has the lost revision. Its book then made all rows again under that revision, and marked them as made.
Giving the revision up turned those rows into gaps, but left the marks, so the same readings never gave their rows again.

The book now voids its marks in the transaction that passes its batches on. That sends the medians of all kept readings once more, which can add duplicates to the log.
`test_medians_come_back_though_the_loss_is_heard_of_before_the_logs_revisions` shows it. The earlier tests missed it, as their restore changed the loss and the revisions in one step.

**Later.** The trial of many tellings found that a lost revision's rows also became `revised` gaps if it had only spelt the unit otherwise, or if they were gaps without a reading. Both now stay as they are.
`test_a_lost_revision_s_rows_stay_if_it_only_spelt_the_unit_otherwise_or_they_had_no_reading` shows it.
