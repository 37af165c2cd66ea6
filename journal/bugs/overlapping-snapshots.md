# A second snapshot was ordered from each sensor singly

**How it showed.** Two snapshots eight rounds apart took a mesh of 500 past a fifth of raw.

**Cause.** A sensor held one turn to reply, so the gateway could send no summons until the last had ended.

**Fix.** A sensor keeps a turn for each summons. The next goes out once the last has had four rounds to spread, and one snapshot may wait for that.

**Test.** `test_overlapping_snapshots_keep_a_small_bridge_under_a_fifth_of_raw`, `test_a_second_summons_leaves_the_first_its_turn`.

**Attempts that failed.** Waiting for the last summons to end. Of three snapshots in a row, the second then took over ten minutes.
