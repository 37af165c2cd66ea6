# An old disk lists saved rounds as pending if the hosts have restarted too

**Found by** a model testing the stations.

**How it shows.** All stations and hosts are killed, and one station starts on an old disk. At 90 times real speed, it listed the last
two or three saved rounds as pending. With the host's checkpoint gone, it listed them from its disk's end on.

**Cause.** The [earlier fix](old-disk-listed-saved-rounds-as-pending.md) learns from the gateways' clock which numbers are taken.
A killed host goes back to its checkpoint, which it writes at most every 5 s. A real gateway [keeps its round](second-survivor-reused-numbers.md), but a backup does not go by that.

**No station can mend it.** Take two histories. In one, everything loses power after round 10. In the other, the cluster goes on to round 20,
loses power, and the station's disk is rolled back to round 10. Both are within the fault bound. The station then has the same bytes on its disk,
and its gateways say the same, as they have forgotten their clocks. Only the wall clock has moved, as it does in any long outage. In the first history it must
list round 11, since a survivor keeps detecting. So it does in the second.

Hosts could reserve rounds ahead in their checkpoints. Each kill would then skip some, and a peer on an empty disk would still forget.
A copy made by `oddspan backup` does know that it is old, and could list nothing. That would hide verdicts that nobody else has, and was not built.

**Test.** `test_on_an_old_disk_it_calls_no_saved_round_pending_though_the_host_has_lost_its_clock`, a known issue.

**Closed** by [names and numbers](../round-numbers.md). Pending numbers are now forecasts, which is a stated limit. No saved round changes, and a verdict that differs is saved as late.
