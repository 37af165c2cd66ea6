# Sensors that were all but cut off did not go to the next gateway

**Found by.** A model testing the mesh.

**How it showed.** Eight sensors had sound links to the next mesh. Behind links that failed one way, they stayed out for all of 550 rounds.
Behind links that lost 90%, they lost most readings for over 200. 0.4.0 does no better.

**Causes.**

1. The next gateway took in only those whose readings it had heard. The sensors at the border were confirmed by a parent that was cut off, so they never listened for its hails.
2. One reading that got through began its count of missing rounds anew.
3. Their own gateway sent their old routes every six rounds, over the links that worked one way. Each replaced the route from the next gateway.

**Fix.** The next gateway [knocks](../knocks.md), and takes in a sensor that answers and then misses seven more rounds. A count ends only after eight covered rounds.
A gateway with a border holds back the routes of those that have long been away, until one answers its own knock.

Behind one-way links, all were back about 60 rounds after the cut, on each of 13 seeds. At 90% they were back after 90 to 110 rounds on most of those seeds, and one took over 170.

**Still open.** At 85% the sensors lose about a fifth of their readings, and often have eight good rounds. They then stay where they are.
`test_sensors_that_lose_a_part_of_their_readings_go_to_the_next_gateway` is expected to fail. A looser count was not tried, since a storm must not make two gateways swap their sensors.

**Cost.** While it has sensors in another mesh, a gateway sends one short parcel in every fourth round.

**Tests.** `test_sensors_that_are_all_but_cut_off_go_to_the_next_gateway`. `test_a_region_at_a_border_that_gets_its_power_back_goes_home` guards against taking in too many.

**Attempts that failed.** Taking in only those that had passed the count themselves moved a region in three parts, with a schedule for each.
