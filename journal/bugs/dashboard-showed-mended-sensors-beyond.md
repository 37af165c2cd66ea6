# The dashboard showed sensors as beyond a limit long after they were back

**Found by.** A model testing the dashboard in a browser.

**How it showed.** After two convoys a row said "89 sensors beyond a limit" and drew them red, while one was. It named sound ones, and did
not say why it had no Reset. A sensor's History dated the alarm by its first sensor, and an outlier's panel never named the limit that it
had passed.

**Cause.** The page went by all sensors that had ever raised the alarm.

**Fix.** The title, the names and the marks go by `beyond_now`. History gives the sensor's own date in its latest shared alarm, and the
panel names the limit. History still has no lane for limits.

**Cost.** One more request while such a sensor is shown.

**Test.** `test_a_limit_alarm_is_shown_by_the_sensors_that_are_beyond_now`.

**Attempts that failed.** None.
