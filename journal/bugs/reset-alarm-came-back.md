# A reset alarm was raised anew

**Found by** a model testing the new alarm rules.

**How it showed.** One of six gauges that hid each other was reset. It cleared, and paged again three rounds later.

**Cause.** The operator's word was forgotten as the alarm cleared, and the other five accused the gauge afresh.

**Fix and cost.** No listing from before its alarm ended is held against it, and nor is its having once lain in the only crowd. A listing still raises it.

**Test.** `test_an_alarm_that_was_reset_is_not_raised_anew_until_its_sensor_moves` in `tests/alarms/test_proof.py`.

**Attempts that failed.** Sparing it only while those that it read like were in alarm. Later ones accused it (`HarshSite` 8573 and 8602).
