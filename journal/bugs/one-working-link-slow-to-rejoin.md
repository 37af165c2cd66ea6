# A rebooted sensor with one working link can take hours to rejoin (open)

**Found by** the fault simulation, in seed 50740.

**How it shows.** Sensor 2 is still unreached 150 rounds after the last fault.

**Cause.** Seven of its eight links have died for good, and it has rebooted. The gateway asks one neighbour in every four
rounds for a train, and picks it by lot, so one train in eight can be heard. The sensor meanwhile searches for four rounds at a
time, and rests one round longer after each search. In the 150 rounds, one such train fell within a search.

**No fix yet.** Trains from several neighbours at once were weighed, and not built. A gateway cannot tell this sensor
from a dead one, so each neighbour of every dead sensor would pay about 270 µC a round for good, in place of 72.

**Test.** `test_the_mesh_recovers_from_faults_that_once_kept_sensors_out[50740]`, which is expected to fail.
