# A reboot forgets that a gauge was lively

**Found by** a model reading the code.

**How it shows.** A gauge on a mesh sticks in the 30 readings before its sensor reboots, or in the 14 after. It never raises `stuck`.

**Cause.** The running mean of its changes is in the sensor's memory. Without it, a gauge that stands still cannot be told from a quiet one.

**What was done.** [The mean now needs 14 readings](gauge-that-stuck-soon-after-the-start.md), where it needed 83. A full fix has the sensor keep one bit in flash, or the station
remember which gauges were lively. Neither has been tried.

**Test.** `test_a_gauge_that_sticks_just_before_a_reboot_is_stuck` is expected to fail.
