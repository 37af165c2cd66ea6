# A revoked token read on at a station whose disk had failed

**Found by** a model checking [what a cut-off station can know](revoked-token-reads-at-a-cut-off-station.md).

**How it showed.** One station's disk was full, or hung, and its links were sound. A token that was revoked meanwhile got 200 there, for as long as the fault lasted.

**Cause.** A station learnt of a revocation only by storing it.

**Fix.** Stations ask for each other's clocks every second, which no disk holds up. The request now says how many changes of users the asker knows. A station that knows more answers with the tokens that have ended, and the asker keeps those in memory.

**An option that lost.** Such a station could refuse every user. But its status is how they learn of the disk.

**Cost.** The token can still read there for about two seconds. Both stations must be upgraded.

**Test.** `test_a_revoked_token_reads_nothing_at_a_station_that_hears_another_but_cannot_store_that`.
