# Two standing plans had one name

**Found by** seed 970065 of the fault simulation, once other changes had drawn its luck anew.

**How it showed.** An aggregator merged a child's summary that answered another query. Such a summary mostly fails to decode, but one that decodes could give a wrong verdict.

**Cause.** A plan was named by its gateway and its round. A restarted host played rounds 37 to 41 again, and made another plan in round 39. One aggregator still had the first in its flash.

**First fix.** The gateway kept the round of its last plan's name in flash, and gave each new plan a later one. But a deputy's checkpoint can be older than that of an adopted aggregator on another host.
Names could also lie ahead of the present round, so a gateway that went back to an older checkpoint could give one again while the other host ran on.

**Fix.** A plan is named after the present round, and no sensor takes a plan out of a host's checkpoint. A host that has run on already makes its neighbour boot after the last frame that it had from it.
So no node holds a name that a gateway's new life can give. It costs no byte on the air. A gateway forgets its plans when it boots, so the dropped ones were of use only under a deputy on another host.
A checksum in the name would have needed neither rule, but two bytes in every report, and would only have made the fault rare.

**What is left.** Only a radio neighbour holds back a gateway's boot. One that a partition starts behind any other host that ran on is not covered.

**Not examined.** Schedules are also named by a gateway and a round. A deputy makes none for its first 240 rounds.

**Tests.** `test_no_sensor_holds_a_plan_whose_name_a_restarted_gateway_could_give_again` and `test_a_gateway_that_plays_rounds_again_names_no_plan_after_a_round_that_is_still_to_come`.
They hold the two rules. No test plays the two hosts' restarts together.
