# A status could miss a round that was being saved

**Found by** a model reading the threads of a station. It was never seen in a run, but it shows when the race is played at every line.

**Cause.** It read `pending` from a later status of the replica than `last_saved`.

**Fix and cost.** Both come from one status. That costs nothing. [One owner](../one-owner-of-the-port-server.md) has the design.

**Test.** `test_a_status_counts_each_round_once_while_it_is_saved`.
