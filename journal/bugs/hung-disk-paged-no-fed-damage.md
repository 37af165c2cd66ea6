# A lone station with a hung disk paged no fed damage

**Found by.** A model testing the cluster. Another found the race by reading.

**How it showed.** Beside a mesh, the mesh's damage went ahead, and an overload of a fed gauge never did.

**Cause.** The replica gave the waiting verdicts of the mesh, or else those of the feed. The port thread also kept an index into that list, which a stalled replica's step can shorten, so it could skip verdicts.

**Fix.** The replica gives both lists. They are read once, when the hang begins. From then on the port thread adds each verdict that it hands on.

**Cost.** None.

**Test.** `test_the_verdicts_of_both_sides_are_ready_for_paging_while_the_disk_hangs` and `test_no_verdict_is_passed_over_when_a_stalled_node_takes_a_step_between_two_looks`.

**Attempts that failed.** Reading the whole list at each step would still miss a verdict that the replica takes between two looks.
