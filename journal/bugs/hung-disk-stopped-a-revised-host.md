# A revision stopped a host whose disk hung

**Found by** a model testing stations and hosts under faults.

**How it showed.** A host's disk hung, which by itself costs nothing. A revision then retired a sensor, and all rounds stopped.

**Cause.** The host wrote its tally of played readings inside the loop that plays and reports.

**Fix.** A thread writes the tally. The host waits 2 s for it at most, and reads the tally from memory until the write is done. A host that dies before then has an older tally, as after any failed write.

**Test.** `test_a_hung_disk_holds_no_host_up_and_gets_the_last_tally_in_the_end`.
