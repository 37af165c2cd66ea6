# A few sensors rest late while their gateway is off (open)

**How it shows.** The gateway of 600 sensors loses power in round 30, and 40 sensors reboot one after another. Of seeds 3 to 10, seven were quiet by round 70.
In seed 10, all but 14 sensors rested by round 55, and the last did so in round 79.

**Cause.** Their parent went to rest, and they did not follow it. Such a sensor rests only after 12 silent rounds, and only if a complaint of its own is five rounds old and still about.
It repeats its complaint every eight rounds, and any word from the parent starts the count again. Here the parent was awake again from round 53 to 60. I did not trace what woke it.

**Test.** `test_reboots_and_their_invites_do_not_wake_a_mesh_that_has_no_gateway`, seed 10.
