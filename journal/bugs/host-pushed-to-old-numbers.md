# At a heal, a station that did not lead pushed a host on to its old numbers

**Found by.** A model testing the stations.

**How it showed.** A station was cut off with the host for 20 rounds, and the host came back on an empty disk beside the pair. At the
heal it rebooted in round 22, and 17 rounds that never took place were saved as `refused`.

**Cause.** That station's desk kept its old clock and pace. And a running host took both from any station.

**Fix and cost.** The desk [forgets that clock](old-answer-judged-after-a-heal.md). A running host takes the clock and the pace only from the
station that it obeys, as a real gateway does. So a host that lags hears of that only from the station that conducts.

Since [a later fix](hosts-verdicts-late-at-a-heal.md), such a station's verdicts are saved in real time too, and the leader then moves the host on.

**Test.** `test_a_follower_tells_a_host_that_was_started_anew_neither_its_old_clock_nor_its_pace`,
`test_a_running_host_takes_the_clock_only_from_the_station_that_it_obeys`.

**Attempts that failed.** Mending the desk alone: one run of two still skipped, as the station met the host before the other stations.
