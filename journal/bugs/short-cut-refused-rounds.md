# A cut of a few seconds between the leader and the gateways got rounds refused

**Found by** a model testing the stations.

**How it showed.** The leader alone lost a real gateway for 5 s. With rounds of 1 s, four or five were saved as `refused`, though both other stations had heard them.
Cuts of 5 s in every 7 cost 13 of 34 rounds of 2 s. A cut of 12 s cost none.

**Cause.** The leader gives way only after about 7 s. A gateway that connected again repeated only its last Answer, and the leader took none from before the present round.

**Fix and cost.** Hosts and gateways repeat each Answer of the last 10 s. A station that was without them for no longer judges those rounds, unless a station
and a gateway are both still away. A verdict on a round that nobody saw begin is dated from the next that was seen. A new connection carries those further Answers.
A round that needed a second query and ended in the cut is `incomplete`, as nobody could ask it.

With rounds of 30 s, such cuts left six of seven `incomplete`: the leader ended the round as soon as the gateway that it had asked was gone. If that was its last peer,
it now keeps the round open for 10 s, and asks again. A verdict that the last gateway's death leaves `incomplete` comes that much later.

**Test.** `test_a_short_cut_between_stations_and_gateways_costs_no_round`, `test_a_round_stays_open_a_while_for_the_last_gateway_if_that_owes_an_answer`.

**Attempts that failed.** None.
