# Dead zones, wrong surveys, dead relays and long summaries (open)

**Found by** the mesh's tests. [Spares and proven ways](stranded-cargo.md) were tried, and ended none of these.

| fault | cause | tried |
|---|---|---|
| A moving dead zone | It takes three to five relays of the trunk in a row, and a detour skips one. The report then goes by rank, which leads into the zone. Each step back costs a sweep, and what a round has learned is stale in the next | Spares saved three tenths of the loss. Using them sooner saved four tenths, and doubled a wrong survey's. Weights for steps back, and leaving out the trail, did no better. A search after the fallback would need every sensor to listen more, and was not built |
| A wrong survey | About 120 values reach their aggregator after its report has left, or leave its cluster. They go a dozen hops by name, where each lost try costs a sweep. The trunk's mends were still unconfirmed six rounds later | Eight settings of the spares lost 4,300 to 8,200 readings in place of 3,346. Proven ways alone lost 2,624. Not tried: handing what is left to the trunk, which is awake until the last call |
| A relay that dies in a round's first seconds | It has confirmed its children's values, so they have dropped them | Nothing. The children would have to keep their values, and listen in each round for a request that can go round the dead relay |
| Dead hubs | Their children's values go a dozen hops by name. Each try at a dead hub or over a rough link costs a sweep, and the sweeps run out | Only the spares, with which the test still failed |
| A summary longer than a relay's memory | With 6,000 sensors, 40 channels and a query that lists nearly all, each of three rounds covered 4,031. One relay was seen to refuse a fragment for want of room. With one channel, 3,000 lost nothing | Relays passed on unmerged whatever was over 2,400 bytes. The many parts then left the trunk and ran out of time: four rounds covered 375 to 4,269 |

**Tests.** `test_a_dead_zone_that_moves_costs_only_the_sensors_in_it`, `test_a_wrong_survey_costs_no_round_after_the_census_one_sensor_in_a_hundred`,
`test_dead_hubs_cost_only_their_own_readings_from_two_rounds_on` and `test_a_query_that_lists_most_of_a_large_mesh_costs_no_reading`.

The relay that dies after it has confirmed is now a stated limit, and its test computes whom that may cost. [Backups by the shortest ways](../backups-by-shortest-ways.md) helped with the wrong survey, but cost too much charge.

## How often these old faults show
The new census and prices drew every schedule anew, so marks moved between seeds. The first two rates did not change, and the others are less sure.

| fault | at 2c98d2ff | at 7c8d1214 |
|---|---|---|
| With half of the links dead, round 0 lacks over one sensor in a hundred | 15 of 48 seeds | 15 of 48 |
| A lone dead aggregator's cluster loses readings in one of 14 later rounds | 2 of 10 | 2 of 10 |
| A gateway's short outage before a change of shift costs another round | not counted | 4 of 8 bridges |
| A late call on a wrong survey loses a branch | 4 of 40 seeds | 6 of 40 |
| Fades on a wrong survey lose a branch | 5 of 12 seeds | 1 of 12 |
| A storm leaves under nine sensors in ten covered between its bursts | 2 of 3 seeds, with 0.82 and 0.89 | 1 of 4, with 0.89 |
| The death of most of the gateway's links costs readings | its test's one seed | 0 of 6, so its mark is gone |

The tests of a thin strip's far end and of sensors that lose step pass now. Nothing was done about either cause, so both stay among the known issues.

Later counts, at 296ca4e3 or shortly before:

| fault | how often |
|---|---|
| Sensors are still out in the sixth round after their gateway's return | 1 of 13 seeds. There 52 of 600 were out, and 44 six rounds later |
| The same, on the schedules of a planner that was taken back | 2 of 6. On one, 88 attached sensors were out, and the last came back after 27 rounds |
| An aggregator's death between two passes costs its whole branch, where calls are rare | 4 of 4 |
| The death of most of the gateway's links costs readings | 4 of 11. Of six of those seeds, three fail, and two without the distrust of unused links. The third is the test's own, which loses one reading, so its mark is back |
| On a wrong survey, a snapshot lacks one covered sensor after ten minutes | 2 of 8, and 1 of 8 at d575c760 |

The first has a marked test again. The thin strip has none, as one run of its soak seed takes minutes.

The changes of the firmware between d575c760 and 296ca4e3 moved marks again. Both commits' firmware played the same fresh seeds, and neither rate has clearly risen.
The failures were matched to their faults by the sensors that each round lacks, and were not traced.

| fault | seeds | failing at d575c760 | failing after those changes |
|---|---|---|---|
| Fades on a wrong survey lose a branch | the test's, 0 to 11 | 4 | 0, 4, 8 |
| | fresh, 12 to 23 | 12, 16, 21, 22, 23 | 14, 21, 22, 23 |
| | all | 6 of 24 | 7 of 24 |
| A late call on a wrong survey loses a branch | the test's, 0 to 39 | 6, 11, 23, 29, 30, 39 | the same, and 36 |
| | fresh, 40 to 47 | 47 | 47 |
| | all | 7 of 48 | 8 of 48 |

The worst of these seeds under fades covers 0.939, where the worst covered 0.953. Seed 36 of the late call loses 142 of 798 sensors for one round.
