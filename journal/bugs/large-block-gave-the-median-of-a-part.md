# A large block's median was of its first part, and its end held up the pages

A model testing the limits found both. A block kept 16 bytes for every sensor in every round. One that passed 256 MB was pruned as soon as a pause gave it rows, and the rest of its backlog then ranked lower.
Working through the empty cells stopped a feed with rounds of 1 s for 25 s.

A block now stores only readings, and the one that passes the bound stays. A feed that lacks any judged reading of a block gives a gap ([the design](../counted-medians.md)).
The price is that one late record for a forgotten block turns a nearly whole median into a gap.
`test_a_block_too_large_to_keep_still_takes_the_rest_of_its_backlog`, `test_late_records_for_a_forgotten_block_make_a_gap_and_no_median_of_a_part` and
`test_a_few_fast_gauges_beside_many_slow_ones_cost_the_medians_only_their_readings` show it.
