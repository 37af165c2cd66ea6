# An old disk lists saved rounds as pending if the hosts have restarted too

**Found by** a model testing the stations.

**How it shows.** All stations and hosts are killed, and one station starts on an old disk. At 90 times real speed, it listed the last
two or three saved rounds as pending. With the host's checkpoint gone, it listed them from its disk's end on.

**Cause.** The [earlier fix](old-disk-listed-saved-rounds-as-pending.md) learns from the gateways' clock which numbers are taken.
A killed host goes back to its checkpoint, which it writes at most every 5 s. A real gateway forgets its clock.

**Open.** Nothing that is running knows the numbers. Listing nothing after such a start would hide every verdict of a sound survivor of a
power cut. Hosts could reserve rounds ahead in their checkpoints, but each kill would then skip some, and real gateways would still forget.
Neither was built.

**Test.** `test_on_an_old_disk_it_calls_no_saved_round_pending_though_the_host_has_lost_its_clock`, a known issue.
