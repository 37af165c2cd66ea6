# A restore lost a mesh's medians since the backup

A model reading the runbook found it, and that the audit's rule for due blocks excused it. A host forgot each batch at its receipt, and its gateways' ledgers counted it as handed on.

The host now keeps confirmed batches for a week in `medians.sqlite`, and sends them again after a loss, but never to a new log. That takes about 8 MB for 6,000 sensors, and no radio.
`test_a_meshs_medians_come_back_after_a_restore` shows it.

That was not enough: without its exception, the audit found a day of every sensor's medians missing. A host installs its nodes afresh if the log lacks a revision that they have played, or if it starts after
a restore, and their unsent medians went with their flash. It now reads them out first, as for a retired sensor. Those that rest on a lost revision become the gap `revised`.
`test_a_restore_that_loses_a_revision_leaves_the_medians_that_were_yet_to_be_sent` shows it.
