# A station with a slow disk took the lead, and kept it

**Found by** a model testing the stations.

**How it showed.** One station's syncs took 2.5 s. After the sound leader was restarted, the slow one led for good, and actions got 503 at every station.

**Cause.** Stations were ranked without regard to their disks. Only a single write of 15 s made one unfit.

**Fix.** A station counts as unfit while its writes take a second more than twice those of a fit voter with as many gateways. It then yields like any unfit leader.
The bound is relative, so that stations which are all slow do not pass the lead around.

**Cost.** One more failover when a leader's disk turns slow. A slow station that has just started may lead until it has made two writes.

**Test.** `test_a_station_whose_disk_is_slow_leaves_the_lead_to_sound_ones_also_after_a_restart`.

**Attempts that failed.** Comparing with any voter. A model testing the fix pointed out that an unfit leader would then keep the lead, as its slow partner counted as unfit too.
`test_a_leader_that_is_unfit_yields_also_to_a_station_whose_disk_is_slow` shows that.
