# An acknowledged limit alarm ignored growth

**Found by** a model following up suspected faults.

**How it showed.** Sensors went from -45 to -600 beyond a `low` of -40, and the alarm stood.

**Cause.** It rose only for further sensors and limits.

**Fix.** `overshoots.py` keeps each sensor's overshoot. Doubling alone would page for noise at the limit, so it must also grow by half
the channel's band.

**Cost.** Growth shows only for sensors whose values come: the furthest eight, and the watched.

**Test.** `test_an_acknowledged_limit_alarm_rises_once_when_a_sensor_gets_much_worse`.
