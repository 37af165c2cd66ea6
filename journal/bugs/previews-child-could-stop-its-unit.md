# The kernel's killing of a preview's child would stop the station's unit

**Found by** a model reviewing the code.

**How it showed.** Only by reading systemd's manual.

**Cause.** By default systemd stops a whole unit when the kernel kills one of its processes for lack of memory.

**Fix.** The unit has `OOMPolicy=continue`.

**Cost.** None.

**Test.** `test_the_stations_unit_outlives_a_child_that_runs_out_of_memory` reads the unit. It has not run under systemd.

**Attempts that failed.** None.
