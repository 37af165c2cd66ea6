# A restore lost a mesh's medians since the backup

A model reading the runbook found it, and that the audit's rule for due blocks excused it. A host forgot each batch at its receipt, and its gateways' ledgers counted it as handed on.

The host now keeps confirmed batches for a week in `medians.sqlite`, and sends them again after a loss, but never to a new log. That takes about 8 MB for 6,000 sensors, and no radio.
The audit's exception is gone. `test_a_meshs_medians_come_back_after_a_restore` shows it.
