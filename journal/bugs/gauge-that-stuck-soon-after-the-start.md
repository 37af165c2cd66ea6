# A gauge that stuck soon after its start raised no alarm

**Found by** a model using the product as an engineer would.

**How it showed.** A gauge was lively for 70 readings, and then stood still for 430.

**Cause.** The running mean of its changes began at zero, and needed over 80 readings to reach two steps.

**Fix.** The mean is of the readings so far, but of no fewer than 30. So 14 lively readings are enough, also after a reboot.

**Cost.** One more number for each gauge. A gauge that sticks sooner after a start cannot be told from a quiet one.

**Test.** `test_a_gauge_that_sticks_twenty_lively_readings_after_its_start_is_stuck`.
