# A confirmed pin of a sensor that was being put back was deleted

**Found by** a model testing [an earlier fix](put-back-pin-ousted-a-pin.md).

**How it showed.** With `watched_sensors = 2` and one pin, a sensor was put back, and pinned before that revision's first round. A third pin got 200, and deleted that one.

**Cause.** The request went by the latest revision. The count of pins went by the last round's, in which the sensor was retired.

**Fix and cost.** Pins are counted under the latest revision that the log had before them. The derived file is worked out again once.

**Test.** `test_a_pin_of_a_sensor_that_is_being_put_back_keeps_its_place`, in `tests/alarms/test_actions.py`. No attempt failed.
