# A lost retirement hid a lost zero

**Found by** a model testing the feed.

**How it showed.** A fed sensor got a new zero, and was then retired while its logger went on writing. A restore lost both revisions. The sensor's readings were judged under its old zero, which gave false outliers and an alarm.

**Cause.** The feed compared the restored site only with the last lost revision, which has no terms for a retired sensor.

**Fix.** Among lost revisions, a retired sensor keeps the channel and baseline that it last had. They count against any revision that has it in use.

**Cost.** The sensor is `unreached` until it is retired again, or has that zero or a new one.

**Test.** `test_a_sensor_whose_retirement_was_lost_too_waits_for_its_last_zero` and `test_nothing_waits_once_a_lost_zero_and_retirement_are_saved_again`.
