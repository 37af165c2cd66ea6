# A retired gauge's records raised an alarm

**Found by** a model testing the feed.

**How it showed.** What a gauge had logged while it was retired was judged once it was back, if the lines came late or came again.

**Cause.** It was taken for a sensor that a later revision adds.

**Fix.** A value is no reading if its sensor was retired at its time, as for `ignore`.

**Test.** `test_what_a_retired_sensor_has_logged_is_passed_over_though_it_is_back`.
