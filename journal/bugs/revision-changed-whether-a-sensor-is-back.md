# Any revision changed whether a sensor is back

**Found by** the trial of many tellings, in two of eight fresh seeds.

**How it showed.** A hanger stepped by less than the threshold, later failed, and was mended only of that failure. It was `not back`. If some other gauge had been added or retired in between, it was `back`.

**Cause.** After a leap, a sensor's value from before is kept for 120 rounds. The comparison was made only within one revision, so the first value under any other took its place.

**Fix.** The two values are compared across revisions. It is a leap if both the raw and the zeroed value have leapt, as a recalibration moves only the one, and a new gauge only the other.

**The same mistake elsewhere.** A late verdict under an earlier revision was passed over whole, so an alarm that it raised had no values from its rise, and stayed `unknown` or `not back`. It now counts for the sensors whose channel, unit and slope are the same under both.

**Cost.** None was measured.

**What it did not cure.** Seed 774133 shows the same symptom, and its mark was taken off by mistake. There the added gauge changes three of the channel's nine witnesses. With the first nine kept, the seed passes.
Keeping them for good is no cure, as a channel that grows would have them all in its oldest part. The mark is back on `test_an_added_gauge_does_not_change_whether_another_sensor_is_back`.

**Tests.** `test_a_revision_of_something_else_keeps_the_value_from_before_a_leap` and `test_a_mended_sensor_is_back_though_its_failure_came_late_and_after_a_revision`.
