# A battery that is changed while the stations are down stays low

**Open.**

**Found by** a model testing the mesh.

**How it shows.** Three of twelve low batteries were changed, with a reboot, while all stations were down. All twelve were still shown as low 86 minutes after the stations' return.

**Cause.** News that ends an alarm is repeated, but a rebooted sensor has forgotten that its battery was low. So it reports only twice.

**Test.** `test_a_new_battery_that_came_with_a_reboot_is_told_of_again_after_an_outage`.
