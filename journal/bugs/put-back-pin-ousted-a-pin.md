# The pin of a sensor that was put back ousted a later pin

**Found by** a model testing revisions.

**How it showed.** With `watched_sensors = 2`, two sensors were pinned, one was retired, and a third was pinned in its place. When the retired one was put back, the third
got no more values. Pinning it again was confirmed, and changed nothing.

**Cause.** A retired sensor's pin did not count toward the limit, but was kept. The watch list takes the oldest pins first.

**Fix and cost.** A pin that needs the place of a retired sensor's pin ends that one. It must be made again if the sensor is put back.

**Test.** `test_a_sensor_that_is_put_back_has_its_pin_again_only_if_that_ousts_no_other`, in `tests/alarms/test_actions.py`.

**Attempts that failed.** None.
