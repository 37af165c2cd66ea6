# A node far down a deputy's trunk never sent its invites

**Found by** a model testing long takeovers.

**How it showed.** In a file of 160 sensors with one gateway of four left, a sensor went to rest 120 to 140 hops out. It and all behind it stayed out to the end of every run.

**Cause.** A call is due there just as the beacons begin, so its neighbour awaited one until the round was over. After five rounds without a call that neighbour also began to scan for beacons, and sent none.

**Fix and cost.** A sensor that owes invites gives up its call in time for them, and sends them for as long as its reports are taken. Such a sensor can miss a final call.
Five seeds are whole after rounds 22, 40, 41, 24 and 22. The first change alone left three seeds of three stuck in round 35.

**Still open.** On two of those seeds, nobody asked for an invite for about ten minutes. The deputy sends its mends so far down only now and then.

**Test.** `test_a_deputy_wakes_a_sensor_that_rests_120_hops_away` demands a whole mesh by round 49, and is expected to fail for round 35.
