# A gateway that had lost the stations announced a start that its deputy never heard of

**Found by** a model, when new schedules made a test's one seed fail.

**How it showed.** A gateway of 150 sensors loses the stations in round 8, and its standby serves from round 13. From round 20 on, over half of the mesh was out for about 40 rounds, on three seeds of eight.

**Cause.** The gateway set its next schedule's start in round 8. It announces a start a round later, by when its deposit should be at the stations. It did so though no station had answered.
So the sensors moved to routes that the deputy did not know.

**Fix.** Where there are several gateways, a start is announced only once the stations have finished a further round. After two rounds without that, it is given up, and set anew later.
Eight scenes with the cut in rounds 7 to 13 are then whole within ten rounds, and stay so.

**Test.** `test_a_standby_takes_over_from_a_gateway_that_has_lost_the_stations`.
