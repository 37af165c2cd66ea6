# A limit alarm that an added sensor had joined could not be shown

**Found by** a model testing under load.

**How it showed.** A revision added a sensor, which joined an active `limit` alarm. After its reset, `/api/sensor` gave 500, and no alert resolved at Alertmanager.

**Cause.** The alarm's sensors are those of its last rise, but they were named under the revision of its first, or of the last round.

**Fix.** The last rise's revision counts too. It costs nothing.

**Test.** `test_a_limit_alarm_that_an_added_sensor_has_joined_is_served`. No attempt failed.
