# A reboot forgot that a gauge was lively

**Found by** a model reading the code.

**How it showed.** A gauge on a mesh stuck in the 30 readings before its sensor rebooted, or in the 14 after. It never raised `stuck`.

**Cause.** The running mean of its changes is in the sensor's memory. Without it, a gauge that stands still cannot be told from a quiet one.

**Fix.** In each of its turns to report, the sensor notes in flash whether its gauge is lively. After a boot that bit stands for [the readings that the mean still lacks](gauge-that-stuck-soon-after-the-start.md).

**Cost.** One byte of flash. A stuck gauge is reported again after a reboot, and nothing else is sent. A sensor that is installed afresh has no such bit.

**Test.** `test_a_gauge_that_sticks_just_before_a_reboot_is_stuck` and, on a mesh, `test_gauges_that_stick_just_before_and_after_their_sensors_reboot_raise_alarms`.
