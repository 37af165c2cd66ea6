# A relay that its trunk had forgotten lost the clock in long rounds

**Found by** the fault simulation, on the fresh seed 11000035.

**How it showed.** With rounds of 120 s and sound links, one sensor lacked three rounds of every five, to the end of the run.

**Cause.** A gateway was cut off from the stations for four rounds, and a graft made the sensor a relay. The gateway came back without learning of that, so the sensor kept the role.
In a long round a node of the trunk took the time only from its parent there. That one had no children any more, and sent no tick. So the sensor drifted off, was invited back, and drifted off again.

**Fix.** A relay has a seat too, and takes that one's tick if it has missed the trunk's. Rounds of up to 45 s have no ticks, and are as they were.

**What is left.** The sensor keeps the role until the next schedule, which costs it charge and no readings.

**Test.** `test_a_relay_that_its_trunk_has_forgotten_keeps_the_clock_of_long_rounds_by_its_seat`.
