# On the planned mesh, four deaths cost most of a small mesh for hours (open)

**Found by** a model testing [the deputy](planned-standby-never-took-over.md). The code before that was no better.

**How it shows.** One of two gateways is dead, and 12 sensors die, four of them the other's. Of its 44 live ones, 31 are out for 460 rounds. With both gateways up it is 100.

**Likely cause.** No new schedule is made while half of a gateway's own sensors are missing, and none early while it stands in for another. That was read, not shown.

**Test.** `test_a_few_deaths_cost_a_deputy_no_sound_sensor_of_its_own_for_long` is expected to fail.

**Attempts that failed.** None was made.
