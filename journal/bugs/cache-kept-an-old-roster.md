# A save while a command read `sensors.csv` left the cache stale for good

**Found by** a model testing the input files.

**How it showed.** A sensor was moved to the gateway's side while `check` ran. Every later command still said that it had no path.

**Cause.** The mesh was built from the roster as first read, and filed under the bytes that were on disk afterwards.

**Fix and cost.** The entry's name covers the names and positions that it was built from. There is no cost.

**Test.** `test_a_roster_that_is_saved_while_a_command_runs_leaves_no_stale_mesh`. No attempt failed.
