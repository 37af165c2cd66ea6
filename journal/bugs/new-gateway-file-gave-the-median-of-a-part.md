# A wired gateway that had lost a block's first readings gave the median of the rest

**Found by** a model testing the archive.

**How it showed.** After its folder was emptied, or its disk had failed until a restart, the open block got a median of its later readings.

**Cause.** Nothing told a new file from a new gateway, and nothing recorded that readings were waiting in memory.

**Fix.** A new file's first block is a gap if the stations had already saved a round of it. While readings wait in memory, an empty file says so, which a full disk can still take. A start that finds it makes gaps of the file's last block and of the next reading's.

**What failed.** A disk that has turned read-only takes no such file, and a power cut takes the last rounds that were not synced. A new file also learned nothing while no station led. A gap for every restart that misses a round would cure these, but would cost four hours for each ordinary crash.

**The second fix.** Each station tells a starting gateway the last round that it heard it answer, in a new field of its reply. The file records its own last round. If a station knows a later one, the blocks of both are gaps. Any station's last saved round now counts for a new file.
A station keeps this in memory only, so a power cut of the gateway and of all stations can still leave out the unsynced rounds.

**Cost.** A gateway that is added to a running cluster has a gap for the block in which it began, as a mesh's sensor has.

**Test.** `test_a_gateway_that_restarts_without_its_blocks_first_readings_gives_a_gap`, `test_a_power_cut_that_takes_the_files_last_rounds_costs_only_their_block` and `test_readings_that_waited_in_memory_at_a_restart_cost_their_blocks`.
