# One obstacle blocks all of a sensor's ways (open)

**Found by** the tests of the gateway's links and of an aggregator that hears only its own branch, when grown trees were deleted.

**How it shows.** With all but two of the gateway's links dead, half of 700 sensors are missing for up to 14 rounds. An aggregator
that has lost every link out of its branch costs 170 of 400 sensors their readings in each round.

**Cause.** A sensor knows only four or five ways, which lie side by side. A report goes round among those until the sweeps are over,
although a working link is two hops away. The next round begins the same search anew.

**The attempt, which was not kept.** It had three rules.

- The installer gave each sensor up to 20 *spares*: its neighbours on good links, with their depths. A neighbour of the gateway got only the gateway's other neighbours.
- Cargo that three or four ways had failed went to whichever spare listened next, with a *trail* of the sensors at which it had been stuck. On rough links that waited until every onward way had failed in two rounds.
- A call retraces the report that got through. Each sensor on that *proven* way tried its caller first for eight rounds.

| readings lost, on seven sites or seeds | without | with |
|---|---|---|
| All but two of the gateway's links die | 10,366 | 16 |
| An aggregator hears only its own branch | 4,594 | 0 |
| A moving dead zone | 7,524 | 5,320 |
| A wrong survey | 3,346 | 3,705 |

The rules were chosen on these same seeds, and the faults came in a mesh's first rounds. Battery life was not measured.

**Why it was not kept.** It turned a loss that ends into one that goes on. `test_a_mesh_that_is_cut_but_for_one_link_measures_again_and_finds_it` failed on five of seven seeds,
and on none without it. The spares found the one link in most rounds, and 110 rounds after the cut the gateway still served the old schedule. A few sensors went on missing one round in five.
Three more seeded cases failed, and were not traced: an added sensor, a lodger and a wrong survey. A next attempt should have each sensor that needs a spare tell its gateway.

Turning to the spares after two failures on any links doubled a wrong survey's losses. And the gateway's neighbours took a gateway that had stopped listening for a dead link.

**Seen on the way.** A hail from a neighbour that cannot hear a guest replaces the helper that can, and the guest drops out for up to a dozen rounds.
The scene of `test_routes_from_a_gateway_that_cannot_hear_them_do_not_keep_them_out` failed on two of ten seeds with the spares, and on one without.
With the spares, keeping a helper that has not failed ended those losses on all four seeds tried.

**Tests.** `test_several_of_the_gateways_links_die_and_cost_nothing`, `test_an_aggregator_that_hears_only_its_own_branch_costs_nothing` and
`test_whichever_sensor_of_the_spine_dies_costs_only_its_own_reading`. The attempt passed all three.
