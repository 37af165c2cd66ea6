# A Finish that came after its round lost its plan

**Found by** a run of 10,000 gateways, whose first six rounds were `incomplete`.

**How it showed.** Stations of two cores finished the first rounds after 25 s. In a census a gateway stops waiting after 21.8 s, so it went on answering the first plan. That needs a second query, which made the next round as late.

**Cause.** A gateway took a plan only from the Finish of the round that it was closing. `Port.hear` did the same for wired gateways.

**Fix and cost.** A gateway that closes a round without its Finish takes the plan of the one before, if that came late and is for the site's present channels. `Port` keeps the newest plan that it has heard. The plan goes out with a final call that is made anyway, so it costs no more than any other plan. It stands one round later than it would have.

**Tests.** `test_a_gateway_takes_the_stations_plan_though_its_finishes_come_after_their_rounds`, `test_a_gateway_answers_the_plan_of_a_finish_that_came_after_its_round`.

**At full size.** `benchmarks.scale_rehearsal --real 0 --workers 16 --spans 10000 --rounds 6 --seed 7503 --kill-rounds 99 99 --pin` gives each station one core. It ran three times before and after, in turn, on an idle 32-core EPYC.
The model gateways follow the firmware's rule in each case. Rounds 2 to 4 were saved after 24.0 to 24.6 s before, and after 13.5 to 14.9 s now. Rounds 0 and 1 take 22 to 24 s either way.
Before, round 0 was `incomplete` in one run, at 29.3 s. Now every round was exact, but the fix does not act in round 0, so that is chance. A quicker round waits less for late branches, and lacked up to 6,545 sensors of 60,000,000 where the slow ones lacked 1,400.
