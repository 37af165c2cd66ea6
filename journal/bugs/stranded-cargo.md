# One obstacle blocks all of a sensor's ways

**Partly fixed.** The gateway's neighbours now get round it, and other sensors do not.

**Found by** the tests of the gateway's links and of an aggregator that hears only its own branch, when grown trees were deleted.

**How it showed.** With all but two of the gateway's links dead, half of 700 sensors were missing for up to 14 rounds. An aggregator
that has lost every link out of its branch still costs 170 of 400 sensors their readings in each round.

**Cause.** A sensor knows only four or five ways, which lie side by side. A report goes round among those until the sweeps are over,
although a working link is two hops away. The next round begins the same search anew.

**Fix.**

- The installer gives each neighbour of the gateway up to 20 *spares*: those of the gateway's other neighbours to which it has good links. A mesh with rough links gets none.
- Cargo that the gateway does not take goes to whichever spare listens next, with a *trail* of the sensors at which it was stuck.
- A call retraces the report that got through. Each of the gateway's neighbours on that *proven* way tries its caller first for eight rounds.

On six seeds, the loss of the gateway's links cost 707 readings in place of 22,996. Four seeds lost none. The faults came in the mesh's first rounds,
which have eight sweeps. A calm schedule has three, which leaves less time for a search.

**Cost.** Up to 20 more neighbours in a few sensors' flash, and about a byte for each sensor in a trail.

**What failed.** Spares for every sensor cured the aggregator, and saved three tenths of a moving dead zone's loss. But a sensor cannot tell an obstacle from a storm within one round.
In storms the searches took a fifth more bytes, and the coverage between bursts fell below 90% on all of four seeds that passed without them.
On rough links, spares that served only after two rounds of failures lost 6,868 readings of a wrong survey in place of 5,773, on twelve seeds.

**Tests.** `test_several_of_the_gateways_links_die_and_cost_nothing` and `test_a_way_that_has_brought_a_call_back_is_tried_first_until_it_brings_none`.
Still expected to fail are `test_the_gateways_last_links_are_found_by_every_value`, `test_an_aggregator_that_hears_only_its_own_branch_costs_nothing` and
`test_whichever_sensor_of_the_spine_dies_costs_only_its_own_reading`.
