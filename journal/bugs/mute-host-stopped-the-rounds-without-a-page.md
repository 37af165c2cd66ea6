# A host that hung stopped the rounds without a page

**Found by.** A model testing the cluster.

**How it showed.** A host's disk hung, and a revision then made it wait for that. It kept its connections. All rounds stopped, while the stations said `saving` with no reason.

**Cause.** A station saw a standstill only if no running peer was connected.

**Fix.** It also sees one when the peers' time has not moved for 30 s and two rounds.

**Cost.** None. The host still waits for its disk at such a revision.

**Test.** `test_a_host_that_is_connected_but_mute_is_a_standstill_until_its_time_moves`.

**Attempts that failed.** None.
