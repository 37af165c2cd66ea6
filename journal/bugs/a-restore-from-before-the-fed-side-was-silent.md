# A restore from before the fed side was silent

**Found by** a model testing restores.

**How it showed.** The feed judged nothing, nobody was paged, and `recover-revisions` knew of no lost revision.

**Cause.** A feed whose site had no fed channel stopped before it compared the log's revisions with its own.

**Fix.** It compares them first. It reports no other standstill then, as the stations page any that it does.

**Test.** `test_a_restore_from_before_the_fed_side_is_a_loss_of_revisions`.
