# The snapshot's panel showed another channel or round than was meant

**Found by.** A model testing the dashboard in a browser.

**How it showed.** It opened on the first channel, stayed on a chosen snapshot when another round was held, and said "600 on the way" after
the readings had ended.

**Cause.** It knew nothing of the alarm, the held round or an outage.

**Fix.** It opens on its alarm's channel, or else the shown sensor's. Holding another round drops the choice, and a snapshot of another
round says so. In an outage it says that nothing can come.

**Cost.** None.

**Test.** `test_a_snapshot_opens_on_the_channel_of_the_sensor_that_is_shown` and
`test_a_snapshot_says_that_it_is_of_another_round_and_that_nothing_comes_in_an_outage`.

**Attempts that failed.** None.
