# The pin of a sensor that is being put back can be deleted (open)

**Found by** a model testing [the fix for revived pins](put-back-pin-ousted-a-pin.md), which gave it this form. Before that, the later pin was the one lost.

**How it shows.** A sensor is put back, and pinned before that revision's first round. A further pin beyond the limit gets 200 in place of 422, and deletes it.

**Cause.** The limit goes by the last round's site, in which the sensor is retired. The route goes by the latest revision.

**Test.** `test_a_pin_of_a_sensor_that_is_being_put_back_keeps_its_place` is expected to fail. No fix has been tried.
