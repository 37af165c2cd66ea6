# Closed HTTP connections kept their read buffers for a while

**Found by** a model tracing a test that failed in one run of three.

**How it showed.** A polled station's memory varied by up to 400 KB, which the test took for growth.

**Cause.** The read that finds a connection's end takes a buffer of 16 KiB, and only a read with data gave it back.

**Fix.** The buffer is freed as the connection ends.

**Cost.** None.

**Test.** `test_the_memory_of_a_station_that_is_polled_levels_off` failed in 4 of 10 runs before, and in none of 9 after.

**Attempts that failed.** None.
