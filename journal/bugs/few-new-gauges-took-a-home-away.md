# A few new gauges in a large crowd kept a mended one in alarm

**Found by** a model testing the stations.

**How it showed.** Of 150 gauges, 8 had new zeros, or 10 were new. A mended gauge in their one crowd alarmed as it was put back, or was raised again by its repair.

**Cause.** [More than k changed sensors](put-back-among-new-zeros.md) ruled out the only crowd as a home, however many had stayed in it.

**Fix and cost.** Its middle is home if it was the only crowd at the listing, is at most 1.5 d wide, and ten sensors are unchanged for each that is not.
New zeros of the few can move that middle by up to 0.75 d. In a wider crowd the gauge still needs a reset.

**Test.** `test_a_few_new_gauges_in_a_large_crowd_leave_it_the_home_of_one_that_is_put_back`, in `tests/alarms/test_many_revisions.py`.

**Attempts that failed.** With no limit on the width, ten new zeros stretched the crowd to a damaged gauge, and cleared it. `test_a_few_new_zeros_that_stretch_a_large_crowd_to_it_clear_no_alarm` holds that.
