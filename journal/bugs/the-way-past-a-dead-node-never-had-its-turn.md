# The way past a dead node never had its turn

**Found by** a model that traced a round of `traffic` which lacked 756 sensors.

**How it showed.** A report was stuck from slot 706. The one detour that worked got its copy in slot 1,586, after five copies to the dead parent.

**Cause.** Copies went one at a time, and a way that had failed came again as soon as one that had not been tried. A call also waited anew for a sign of death once its escorts were awake,
and a second call went to the node beyond twice: as a feeder, and as the dead node's skip.

**Fix.** Once one copy has brought no receipt, each way that has had none goes at once. A call's wait counts from its first try, and no way skips to a node that is sent the message anyway.

**Cost.** A few more envelopes in a round with a death.

**Tests.** `test_a_call_has_tried_every_way_past_a_dead_node_soon_after_its_first_copy_has_failed` and `test_no_copy_skips_to_a_node_that_is_called_by_itself`.

**What failed.** Under fades and on an installer's schedule the copies still go in turn, as [sending them at once](../time-for-the-verdict.md#what-lost) showed no clear gain.
