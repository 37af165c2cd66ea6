# A leader that loses only the gateways gives way late

**Found by** a model testing the stations.

**How it shows.** With three stations, two hosts, 600 sensors and rounds of 4 s, the leader's links to the hosts are cut.
Another station leads after about 6 s, and in some trials two rounds are `incomplete`. The promise is 5 s, and one round.
With rounds of 30 s and 60 sensors, none of seven trials lost a round.

**Cause.** A cut connection counts until it has been silent for 3 to 4 s. Only then do the 3 s of `YIELD_S` begin.

**Test.** `test_a_leader_that_is_cut_off_from_the_gateways_gives_way_within_five_seconds` shows the delay, but not the lost rounds.

**Attempts.** None. A shorter `YIELD_S` might change the leader whenever a gateway reconnects.
