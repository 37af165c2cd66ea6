# A station of 0.4.0 names another sensor as a limit event's furthest

**Found by** a model testing the upgrade.

**How it shows.** One sensor read 900, and another then passed the limit at 60, under an upgraded leader. The upgraded stations gave the first as that event's `beyond.furthest`. A station of 0.4.0 gave the second, until it was upgraded too.

**Cause.** 0.4.0 serves as `furthest` what is now `newest`. The furthest sensor is in a field that it does not read.

**The idea then.** Swap the two stored fields. That would change what the events that have been saved since 0.4.0 say, so no attempt was made.

**Ended** when a running 0.4.0 could no longer join a cluster.
