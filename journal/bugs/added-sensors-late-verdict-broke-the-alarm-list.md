# An added sensor's late verdict broke the list of alarms

**Found by** a model testing under load.

**How it showed.** A late verdict made an added sensor join an active `limit` alarm. `/api/alarms` gave 500, and Alertmanager got no new alarm, until a round had that revision.

**Cause.** The alarm's sensors were named under the last round's revision, which lacked the new one.

**Fix.** The last rise's revision counts too, as it does [after a reset](added-sensor-broke-a-limit-alarm.md). It costs nothing.

**Test.** `test_a_limit_alarm_that_an_added_sensor_has_joined_is_served`. No attempt failed.
