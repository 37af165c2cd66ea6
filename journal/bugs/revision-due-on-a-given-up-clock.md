# After a heal, a restarted gateway was kept on an old revision

**Found by** a model testing the stations.

**How it showed.** A station's numbers ran 65 rounds ahead in a partition, during which the pair saved a revision. Gateways that restarted
after the heal, and heard that station first, answered under the old revision. Every round was `refused` until the log had reached its old number.

**Cause.** It gave the revision a `due` round by its own clock, just before it gave that clock up. Nothing took the round back.

**Fix and cost.** A desk that gives up its numbers or its clock works out anew when revisions are due. One that the log is under is due at once.
A peer that is being sent revisions just then gets them after its next report.

**Test.** `test_no_revision_stays_due_in_a_round_whose_number_was_given_up`.

**Attempts that failed.** None.
