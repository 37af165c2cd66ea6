# A sound new gauge paged as drifting

**Found by** a model testing the new rule for drift.

**How it showed.** A faulty gauge was replaced, and the new one was held against its past. 0.5.0 forgot the past at every new baseline, and so did not have this fault.

**Cause.** The raw values had to step by about as much as the baseline, but they also step by the old gauge's fault.

**Fix and cost.** Any step of over half of the baseline's move, in its direction, counts. A gauge that is fitted three days after its revision, or learns without a baseline, still pages falsely. That is a known issue, and was kept as the old rule missed real drift. The cure is to record a replacement, and not to infer it.

**Test.** `test_a_sound_gauge_in_place_of_one_that_read_too_high_does_not_drift`.
