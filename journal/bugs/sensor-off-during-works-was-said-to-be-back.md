# A sensor that was off again during works was said to be back

**Found by** a model using the dashboard.

**How it showed.** Its alarm read "back after being with no reading".

**Cause.** An excused absence changes no count, and the words went by the count.

**Fix.** They also go by the last round's lists.

**Test.** `test_a_sensor_that_is_off_again_during_works_is_not_said_to_be_back`.
