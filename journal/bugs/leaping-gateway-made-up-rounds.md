# A real gateway whose steady clock leapt made up rounds

**Found by** a model reading the journal: [the earlier fix](huge-slot-ended-the-rounds.md) believed any leap of under 100 rounds, and any on a new connection that the log's age allowed.

**How it showed.** In the simulation with real gateways, one gateway's clock leapt by 150 s. The rounds up to there were saved as `refused`, though they never took place, and the other gateways were pulled along.

**Cause.** The clock is as far on as its furthest gateway, and a station knew no bound on how far that could be.

**Fix.** Reports now say [when they left at the earliest](fast-follower-made-the-clock-leap.md). If a gateway has got further since than a fifth more than that time and a round,
the station that conducts gives the clock up, and starts all gateways on a new one. It need not know whose clock is wrong, as a change of clock adds no rounds.
Sending only that gateway back was rejected, as it would take readings twice under one name.

A station that has not heard the gateway before, as when all were down, goes by the time of the last saved round. It gives the clock up only if its own wall clock and the
gateway's both leave too little time since then. So one slow wall clock hides no round that was really missed. Simulated hosts never change their clock, and are believed as before.

**Cost.** The change of clock can cut one round short. If a station and a gateway share one wall clock, and that is set back by much during an outage, the missed rounds
get no refusals. They show as a gap in time, as after a restart of the gateways.

**Tests.** `test_a_gateway_whose_steady_clock_leaps_makes_up_no_round`, `test_a_gateway_s_clock_that_leaps_while_every_station_is_down_makes_up_no_round` and
`test_a_slow_wall_clock_hides_no_round_that_passed_while_every_station_was_down`.

**Attempts that failed.** None.
