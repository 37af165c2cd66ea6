# A leader that the cluster file made a copy stopped all rounds in silence

**Found by** two models, one testing the stations and one the operator's tools, on real processes.

**How it showed.** The running leader's entry was moved to `[[copies]]`. No further round was saved, every status said `saving`, and nothing paged.

**The cause.** The gateways stopped reporting to it, but kept their connections, so it counted them and went on leading. No leader leaves itself out, and as a copy it showed no standstill.

**The fix.** A leader gives way to [a change that it would not make](../former-stations.md). A station is a copy only once the log has dropped it. And a gateway hangs up on a copy.

**Tests.** `test_a_leader_that_the_files_make_a_copy_is_one_only_once_the_log_has_dropped_it` and `test_a_gateway_hangs_up_on_a_copy_but_a_station_does_not`.
