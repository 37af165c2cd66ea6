# Where links follow distance, the default mesh missed the fifth of raw and the three years

**Found by** a model playing sites that nobody had tuned on.

**How it showed.** `steel` was about half covered, at two to three times raw's bytes, and lasted half a year. The planned mesh lasted 2.7 to 2.9.

**Cause.** [Grown trees fail there](../mesh-diagnosis.md). And the planner knew nothing of the fallback, which costs the hubs near the gateway 1,000 µC a round.

**Fix.** [The survey chooses the firmware](../../docs/mesh.md). Sensors that spend over 800 µC a round report it, the
fallback's ways go further round the worn, and the gateway makes all its neighbours listen hard only when it lacks one sensor in 60.
Three fresh days last 4.0 to 4.6 years. Four more, played after aggregators had learnt to withhold outdated readings, last 3.8 to 4.4.

The rule comes from runs of 120 to 160 rounds, one each, mostly without faults. Each cell is coverage, share of raw and years.

| sensors, hops | links | grown | planned |
|---|---|---|---|
| 500, 4 | hubs, losses vary | 1, 50%, 3.4 | 1, 28%, 4.0 |
| 500, 9 | `steel`, with its faults | 0.976, 35%, 1.9 | 0.998, 24%, 2.4 |
| 1,500, 8 | losses vary | 1, 26%, 2.7 | 1, 16%, 4.6 |
| 1,500, 5 | hubs, losses vary | 0.9998, 44%, 1.6 | 1, 22%, 3.7 |
| the same, with fades | | 0.985, 62%, 0.9 | 1, 35%, 2.3 |
| 1,500, 15 | `steel`, with its faults | 0.46, 240%, 0.5 | 0.998, 16%, 2.6 |
| 3,000, 6 | hubs, 5% loss | 1, 37%, 0.9 | 1, 18%, 4.2 |
| 3,000, 10 | no hubs, 0 to 40% loss | 0.985, 18%, 2.0 | 1, 13%, 3.4 |
| 6,000, 18 | losses vary | 0.59, 67%, 0.6 | 1, 8%, 5.3 |

**Cost.** Only grown trees take over from a dead gateway, so a shallow site with several keeps them, and their short life. Letters are slower
on the planned mesh, and so is the return of the last sensors after heavy faults. A standby that a revision adds takes over nothing.

**Tests.** `test_links_that_follow_distance_are_covered_for_under_a_fifth_of_raw` and `tests/sim/test_firmware.py`. No test holds the three years on such a site, as that takes an hour.

**Not taken.** The unreleased planned mesh, whose collapse on `drift` is uncured. Its way of keeping depths, marks and clocks was taken over.
