# A follower with a failed disk paged beside a saving pair

**Found by** a model testing the log, on the day of the change that caused it.

**How it showed.** The mesh was down, and one follower's disk was full. It paged every fed alarm a second time, and also paged gauges under works.

**Cause.** A station had just been changed to count as alone unless it hears one with a gateway. With the mesh down there is none, though the pair saves the feed's rounds.

**Fix.** A station that has no gateway itself is not alone while it hears of a pair.

**Cost.** As in 0.5.0, it does not judge a feed that reaches it alone while such a pair is heard. The pair pages that standstill.

**Test.** `test_beside_a_pair_without_gateways_a_station_is_alone_only_if_it_has_one`.
