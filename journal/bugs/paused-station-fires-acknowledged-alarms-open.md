# Open: a paused station fires acknowledged alarms again

**Found by** a model testing the alarms.

**How it shows.** A leader was paused amid a flood of 1,300 alarms. They were all acknowledged and resolved. Once it went on, 500 of them fired again for about 12 s.

**Cause.** A station makes sure that it is up to date only before it reads the alarms.

**Left to try.** Checking again before each post would cut that to one post's alerts, but a slow pair would then slow every post. It cannot close the gap, as a pause can come between any check and its post.

**Test.** `test_a_station_that_is_paused_before_a_post_fires_no_alarm_that_was_acknowledged_since` is expected to fail.
