# A bulk reset ended the alarms of broken hangers, and left most of a flood

**Found by** a model testing the alarms under the built-in bridge's own noise and weather.

**How it showed,** in four ways:

1. Three hours after a rise the channel had warmed by 30. A hanger that was still 40 off was `back`, and a repaired one was not.
2. A hanger was cracked before the log began, and twelve others fell to its level. It was `back`, as it had "not moved".
3. After too low a threshold had been put right, most sound sensors were `not back`.
4. Hangers that had stepped in such a flood were `unknown`, unsorted among dozens of sound ones, and `--unknown` ended them.

**Cause.** The rule compared single raw values of one sensor, under the threshold of the rise. So it knew nothing of heat or traffic, took the oldest value for sound however far out it lay,
and had a tolerance below the noise after a flood. Without a `before` it looked at nothing.

**Fix and cost.** [One rule with witnesses](../value-is-back.md#the-second-rule) has the options and the figures.

**Tests.** `test_under_the_bridges_weather_a_bulk_reset_ends_no_damage_and_nearly_all_of_a_flood`, `test_a_sensor_that_lay_apart_from_the_start_is_not_back`
and `test_the_command_lists_a_flood_by_how_far_each_has_moved`.
