# A Finish that came after its round lost its plan

**Found by** a run of 10,000 gateways, whose first six rounds were `incomplete`.

**How it showed.** Stations of two cores finished the first rounds after 25 s. In a census a gateway stops waiting after 21.8 s, so it went on answering the first plan. That needs a second query, which made the next round as late.

**Cause.** A gateway took a plan only from the Finish of the round that it was closing. `Port.hear` did the same for wired gateways.

**Fix and cost.** A gateway that closes a round without its Finish takes the plan of the one before, if that came late and is for the site's present channels. `Port` keeps the newest plan that it has heard. The plan goes out with a final call that is made anyway, so it costs no more than any other plan. It stands one round later than it would have.

**Tests.** `test_a_gateway_takes_the_stations_plan_though_its_finishes_come_after_their_rounds`, `test_a_gateway_answers_the_plan_of_a_finish_that_came_after_its_round`.
