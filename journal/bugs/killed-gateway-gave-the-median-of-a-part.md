# A wired gateway gave the median of a part

A model testing the feed and the port found it. Up to 20 rounds waited in memory for a leader to date their clock, and a kill lost them. Reading on showed two more ways: rounds that were dropped while the disk failed, and a damaged file.

Every round now goes to disk at once, and is dated there, which writes it twice. The other two give the block a gap.
`test_rounds_that_no_station_has_dated_outlast_a_kill`, `test_readings_that_found_no_room_in_memory_cost_their_block` and `test_a_damaged_file_is_set_aside_and_costs_the_open_block` show them.
