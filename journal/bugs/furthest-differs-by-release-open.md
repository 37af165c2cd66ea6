# Open: a station of 0.4.0 names another sensor as a limit event's furthest

**Found by** a model testing the upgrade.

**How it shows.** One sensor read 900, and another then passed the limit at 60, under an upgraded leader. The upgraded stations gave the first as that event's `beyond.furthest`. A station of 0.4.0 gave the second, until it was upgraded too.

**Cause.** 0.4.0 serves as `furthest` what is now `newest`. The furthest sensor is in a field that it does not read.

**Left to try.** Swap the two stored fields. That would change what the events that have been saved since 0.4.0 say, so no attempt was made.

**Test.** `test_a_limit_event_names_the_same_furthest_sensor_to_the_last_release` is expected to fail.
