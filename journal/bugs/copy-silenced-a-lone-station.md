# A copy, or a station without gateways, silenced one with a failed disk

**Found by.** Two models testing the cluster.

**How it showed.** One station's disk hung. The only other process that it heard was an off-site copy, or a station that no gateway reached. No round was judged and no damage paged.

**Cause.** A station conducted as a last resort only if it heard no other with a log, whether or not that one could conduct.

**Fix.** A beat counts only if its sender has a log and a gateway.

**Cost.** None. A gateway obeys a last resort only if no other station conducts.

**Test.** `test_a_station_that_hears_none_with_a_gateway_is_alone`.

**Attempts that failed.** The first fix passed over only copies, and left the second case.
