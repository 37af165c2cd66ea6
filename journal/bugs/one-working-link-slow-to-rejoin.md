# A rebooted sensor with one working link could take hours to rejoin

**Found by** the fault simulation, in seed 50740.

**How it showed.** Sensor 2 was still unreached 150 rounds after the last fault.

**Cause.** Seven of its eight links had died for good, and it had rebooted. The gateway asks one neighbour in every four
rounds for a train, and picks it by lot, so one train in eight could be heard. The sensor meanwhile searches for four rounds at a
time, and rests one round longer after each search.

**Fix.** In the other three rounds, one sensor that has been missing for 10 to 240 rounds gets a train too. In 16 such scenes the
sensor was back after a median of 11 rounds and at most 88. Before, the median was over 100, and five were not back in 140.

**Cost.** At most one more train a round in a whole mesh, which is 2,300 µC. If one sensor dies, its neighbours share about 400,000 µC over two hours.
These short runs have this fix and [that for a gateway moved twice](gateway-moved-twice.md). Each cell is settled coverage, share of raw and years. No verdict was wrong.

| site | before | after |
|---|---|---|
| `faults` | 0.99997, 13.6%, 6.2 | 0.99998, 13.7%, 5.9 |
| `decay` | 1, 12.3%, 6.0 | 1, 12.5%, 5.0 |
| `outage` | 0.9896, 16.4%, 5.0 | 0.9896, 16.3%, 5.0 |
| `field`, 9401 | 0.99996, 15.3%, 5.4 | 0.9977, 15.6%, 6.4 |
| `field`, 9402 | 0.9906, 18.2%, 4.0 | 0.9965, 17.3%, 4.5 |
| `field`, 9403 | 0.9994, 18.1%, 4.3 | 0.9973, 20.2%, 3.3 |

`decay` pays most, as all of its run lies within two hours of its deaths. `field` moves both ways, and one seed passes the fifth of raw.

**Tests.** `test_a_rebooted_sensor_with_one_working_link_rejoins`, and `..._is_back_within_a_hundred_rounds`.

**What failed.** Where three gateways all sent such trains, they jammed each other for good. So a sensor that another gateway's helpers can
reach gets none. It is as slow as before, and so is one that is first able to rejoin after 240 rounds.

**Still open.** In 48 such scenes the sensor was not back within 100 rounds in 4 at 2c98d2ff, and in 5 at 7c8d1214. One of the test's four cases is now among them, and is marked.
