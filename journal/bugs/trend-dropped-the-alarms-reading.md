# A long trend dropped the reading that had raised the alarm

**Found by.** A model testing the dashboard in a browser.

**How it showed.** A strike of three rounds did not show in a week's trend.

**Cause.** The trend is an even sample of rounds.

**Fix.** The page adds each reading that raised one of the sensor's alarms.

**Cost.** None.

**Test.** `test_a_sampled_trend_has_the_reading_that_raised_the_alarm`.

**Attempts that failed.** None.
