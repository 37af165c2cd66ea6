# A leader that loses only the gateways gives way late

**Found by** a model testing the stations.

**How it showed.** With three stations, two hosts, 600 sensors and rounds of 4 s, the leader's links to the hosts are cut.
Another station leads after about 6 s, and in some trials two rounds are `incomplete`. The promise is 5 s, and one round.
With rounds of 30 s and 60 sensors, none of seven trials lost a round.

**Cause.** A cut connection counts until it has been silent for 3 to 4 s. Only then do the 3 s of `YIELD_S` begin.

**Fix and cost.** A leader that loses its last gateway while another station keeps some waits only 1 s. With two real gateways and rounds of 4 s, five cuts took 4.5 to 4.7 s,
and every round was `complete`. A sole gateway that takes over 1 s to dial the leader again now changes the leader. One that loses only some gateways still waits 3 s.

**Test.** `test_a_leader_that_is_cut_off_from_the_gateways_gives_way_within_five_seconds`, whose leader now has gateways before the cut, and `test_a_leader_that_a_gateway_only_dials_again_does_not_give_way`.

**Attempts that failed.** None.
