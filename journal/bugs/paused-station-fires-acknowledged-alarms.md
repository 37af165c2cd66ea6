# A paused station fires acknowledged alarms again

**Found by** a model testing the alarms.

**How it shows.** A leader was paused amid a flood of 1,300 alarms. They were all acknowledged and resolved. Once it went on, 500 of them fired again for about 12 s.

**Cause.** A station made sure that it was up to date only before it read the alarms.

**Partial fix.** A station that has not run for 2 s catches up again before its next post, and leaves out what no longer awaits acknowledgement. If it cannot catch up, it posts all. `test_a_station_that_is_paused_between_two_posts_fires_only_what_is_still_unacknowledged` shows this.

**Still open.** A pause can come between that check and its post, and Alertmanager has no conditional post. One post's alerts then fire again.

**Now a stated limit:** see [the two truths](../paging-ahead.md).
