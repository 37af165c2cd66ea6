# The review of resets ticked a limit alarm whose damage a new zero hid

**Found by** a model testing the operator's tools.

**How it showed.** Four hangers fell below `low`, and a calibration took that into their zeros. *Review and reset* gave the alarm no mark, and had it ticked.

**Cause.** Only outliers' alarms were ever marked.

**Fix.** A limit alarm is marked unless its sensor's value, under the baseline of its rise, is within the limits of its rise.

**Cost.** The mark goes by the sensor that the alarm shows, which is the furthest.

**Test.** `test_a_limit_alarm_is_marked_if_only_a_revision_has_put_it_within_the_limits`.
