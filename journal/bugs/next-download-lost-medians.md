# The next download replaced served medians with gaps, or left the median of a part

A model testing the mesh found both. After a pause between two downloads, the host dated the round before the new file by that file, so each sensor believed that it had missed rounds.
And all medians of a block that a download cut short had the same rank, so the first stood.

A sensor now goes by its rounds' numbers alone, and closes its block when the next round lies in a later one. The host records the block of its last round, and keeps the open blocks from the moment that the file is played.
An open block's rank is [its count](../counted-medians.md). The radios send the same as before.
`test_downloads_give_the_medians_of_one_file_wherever_they_end` and `test_a_pause_between_two_rounds_costs_no_block` show it.
