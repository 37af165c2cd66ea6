# Late records left a mended hanger `not back`

**Found by** the trial of many tellings, on the first version of [the rule with witnesses](../value-is-back.md#the-second-rule).

**How it showed.** A hanger failed and was mended. With its records in time it was `back`. With its oldest records last, or with late ones across a recalibration, it was `not back`.

**Cause.** There were three. A late record was never a value from before once its sensor was listed. The witnesses counted only for a rise that was dated after their first reading, which a backlog's is not.
And a new zero made the witnesses begin anew.

**Fix.** A late record from before all of a sensor's listings gives it a value from before. An alarm notes which beginning of the witnesses it goes by. A witness's origin follows its new zero.

**Cost.** Such a value from before is one reading, and no mean.

**Test.** `test_a_mended_sensor_is_back_though_its_sound_readings_came_after_its_rise`, and the seeds 1010 and 1014 of `python -m benchmarks.tellings`.
