# A limit alarm's `furthest` was only its latest sensor

**Found by** a model using the product as an engineer would.

**How it showed.** A hanger read 900, and the alarm named one at 42. After two convoys it counted 89 sensors, of which one was beyond.

**Cause.** Each newcomer replaced the shown sensor, and nothing said who was back.

**Fix.** `furthest` is the furthest, `newest` names the newcomer, and `beyond_now` has those that are still beyond.

**Test.** `test_a_limit_alarm_says_which_sensor_is_furthest_which_is_new_and_which_are_still_beyond`.
