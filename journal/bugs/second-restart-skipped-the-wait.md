# Gateways that restarted twice skipped the wait for an absent station

**Found by** a model testing [the fix for a held start](restarting-gateway-held-the-start.md), which caused it.

**How it showed.** Gateways restarted beside the pair, went to a cut-off station, and came back within 30 s. The pair started them at once, and that station's five `complete` rounds were late.

**Cause.** One time of arrival served three waits, and a reconnection no longer renewed it.

**Fix and cost.** Only the wait for round 0 passes over reconnections. There is no cost.

**Test.** `test_hosts_that_restart_again_are_awaited_afresh_once_the_log_has_begun`. No attempt failed.
