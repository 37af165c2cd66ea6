# `calibrate --from` forgot a period that an earlier revision had closed

**Found by.** A model testing the clients.

**How it showed.** One revision ended the hangers' learning, and the next the cables'. It fitted only the cables, and `--channel hangers`
found nothing to go by.

**Cause.** It took the last revision that closed any period.

**Fix.** It finds each sensor's own last period. It takes the last in the channels that are asked for, and earlier ones for sensors without
a baseline. It counts those that it passes over.

**Cost.** It reads the values from the first period's end on.

**Test.** `test_each_sensor_goes_by_its_own_last_period`.

**Attempts that failed.** Taking every sensor's last period would put an old line back over the baseline of a gauge that has been replaced
since.
