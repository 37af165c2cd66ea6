# A revision stopped a gateway or a host while its disk hung

**Found by** a model testing [the revisions that gateways keep](verdicts-under-a-left-revision.md), which caused it.

**How it showed.** A gateway's `fsync` took 25 s. After a revision, 12 rounds were refused.

**Cause.** The file was written on the thread that reports to the stations. A host waited for it between rounds.

**Fix and cost.** It is written on a thread of its own. A power cut just after a revision can leave the file without that one.

**Test.** `test_a_disk_that_hangs_stops_no_gateway`. No attempt failed.
