# A sensor that had long been away could miss every train

**Found by** seed 3002 of `benchmarks.median_faults`. A sensor was off through a change of resolution, and lost one median more than expected. We took its letter to be late.
In truth it had sound links, and needed 153 rounds to find the clock. It had its letter within 15 more.

**Causes.** After 64 rounds a missing sensor gets four trains in 24 rounds, all in one lane.

- That lane was drawn. The last one is of no use to a sensor that does not know for how long it was off, and the second is met in a third of the rounds. A few poor draws outlasted the 64 rounds in which it scans eagerly.
- It then scans once in four trains' lengths, which is 160 slots. That divides a round of 120 s, and two of 60 s. So it met the same lane in every round that had a train, and for one sensor in four that was the last lane.

**Fix.** The lanes take turns, and a sensor that scans rarely draws one of its pauses in each round. No train is added, and such a sensor scans about 2% more in rounds of 30 s.

Three sensors of a chain of 16 came back between rounds 75 and 98, on eight seeds, with rounds of 120 s. These are the rounds that each then needed. The two changes were not played apart.

| the sensor had been | | median | longest | not back after 150 rounds |
|---|---|---|---|---|
| off | before | 24 | | 1 of 24 |
| | after | 21 | 44 | 0 |
| rebooted, and without links | before | 45 | | 5 of 24 |
| | after | 26 | 118 | 0 |

**What is left.** The long waits are the price of rare trains and rare scans, which keep a dead sensor from draining its neighbours, and a cut-off one from draining itself.

**Tests.** `test_a_sensor_that_has_long_scanned_blindly_meets_every_lane_of_rare_trains` and `test_the_rare_trains_for_a_sensor_that_has_long_been_off_take_each_lane_in_turn`.
