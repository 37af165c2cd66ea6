# A battery that was changed while the stations were down stayed low

**Found by** a model testing the mesh.

**How it showed.** Three of twelve low batteries were changed, with a reboot, while all stations were down. All twelve were still shown as low 86 minutes after the stations' return.

**Cause.** News that ends an alarm is repeated, but a rebooted sensor had forgotten that its battery was low. So it reported only twice.

**Fix.** After a boot, a sensor compares its charge spent with the meter's reading in its flash. A lower one shows a new battery, and starts the repeats.

**Cost.** Up to ten more reports for each such change. Runs without a changed battery are as they were.

**Test.** `test_a_new_battery_that_came_with_a_reboot_is_told_of_again_after_an_outage`.

[A mended gauge](mended-gauge-unreported-after-a-reboot.md) had the same bug.
