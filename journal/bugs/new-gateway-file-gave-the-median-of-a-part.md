# A wired gateway that had lost a block's first readings gave the median of the rest

**Found by** a model testing the archive.

**How it showed.** After its folder was emptied, or its disk had failed until a restart, the open block got a median of its later readings.

**Cause.** Nothing told a new file from a new gateway, and nothing recorded that readings were waiting in memory.

**Fix.** A new file's first block is a gap if the stations had already saved a round of it. While readings wait in memory, an empty file says so, which a full disk can still take. A start that finds it makes gaps of the file's last block and of the next reading's.

**What failed.** A disk that has turned read-only takes no such file, so that case is open. A gap for every restart that misses a round would cure it, but would cost four hours for each ordinary crash. The stations could tell a gateway the last round that it answered, which needs a new field on the wire. Neither was built.

**Cost.** A gateway that is added to a running cluster has a gap for the block in which it began, as a mesh's sensor has.

**Test.** `test_a_gateway_that_restarts_without_its_blocks_first_readings_gives_a_gap` and `test_readings_that_waited_in_memory_at_a_restart_cost_their_blocks`.
