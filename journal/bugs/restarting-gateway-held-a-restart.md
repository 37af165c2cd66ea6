# While a station was away, a gateway that kept restarting stopped all rounds

**Found by** a model testing the stations. [An earlier fix](second-restart-skipped-the-wait.md) caused it.

**How it showed.** Station c was down, and both real gateways lost power. One came back sound, and the other restarted every 10 s. No round was made in 100 s.

**Cause.** Every reconnection began the wait for the absent station again.

**Fix and cost.** A reconnection does so only if no other gateway has waited throughout. A gateway that was gone for over 30 s still counts as a new arrival.
If the one that left has meanwhile obeyed the absent station, the rounds that they made can be late, as after any wait that runs out.

**Test.** `test_the_wait_for_an_absent_station_begins_again_only_if_every_gateway_has_left`. No attempt failed.
