# A threshold that was far too low split the only crowd, and left a sound gauge in alarm

**Found by** a model testing the stations.

**How it showed.** A threshold went from 20 to 2 and back. One sound gauge of 1,500 stayed in alarm.

**Cause.** No only crowd stood in for an unknown home if the channel had several at the first listing. Under the low threshold, a gap of 2.3 had made two.

**Fix and cost.** They count as one once the threshold is over twice their widest gap, if at most k sensors were missing.
So a gauge with no known home that has slid from one of them to another then clears.

**Test.** `test_crowds_that_only_a_far_too_low_threshold_told_apart_are_one_home`, in `tests/alarms/test_many_revisions.py`. No attempt failed.
