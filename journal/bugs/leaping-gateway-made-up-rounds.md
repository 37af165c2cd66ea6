# A real gateway whose steady clock leapt made up rounds

**Found by** a model reading the journal: [the earlier fix](huge-slot-ended-the-rounds.md) believed any leap of under 100 rounds, and any on a new connection that the log's age allowed.

**How it showed.** In the simulation with real gateways, one gateway's clock leapt by 150 s. The rounds up to there were saved as `refused`, though they never took place, and the other gateways were pulled along.

**Cause.** The clock is as far on as its furthest gateway, and a station knew no bound on how far that could be.

**Fix.** Reports now say [when they left at the earliest](fast-follower-made-the-clock-leap.md). If a gateway has got further since than a fifth more than that time and a round,
the station that conducts gives the clock up, and starts all gateways on a new one. It need not know whose clock is wrong, as a change of clock adds no rounds.
Sending only that gateway back was rejected, as it would take readings twice under one name.

**Cost.** The change of clock can cut one round short.

**Still open.** A station that has not heard the clock before the leap believes it, as when all were down. Only wall clocks could say then how much time has passed, and a wrong one would hide rounds that were really missed.
`test_a_gateway_s_clock_that_leaps_while_every_station_is_down_makes_up_no_round` is expected to fail. Simulated hosts, which never change their clock, are also believed as before.

**Test.** `test_a_gateway_whose_steady_clock_leaps_makes_up_no_round`.

**Attempts that failed.** None.
