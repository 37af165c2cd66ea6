# A mended hanger that is put back can alarm again

**Found by** a model that held the promise check's rule for such sensors against the stations' rules, on 200 random sites. Four differed.

**How it showed.** A hanger that was retired in alarm, and put back 0.75 d from its old value, got a new alarm that stood. Within 1.5 d counts as back.

**Cause.** Its home is found anew from its present value and its old distance, as if it had crept out. That puts home a whole threshold beyond
its old value, on the far side.

**Fix and cost.** A sensor that is put back unlisted has not just crept out, so its home begins at its old value. One that is listed is judged as before.

**Test.** `test_a_hanger_that_is_put_back_within_a_threshold_of_its_old_value_raises_no_alarm`, in `tests/alarms/test_many_revisions.py`. No attempt failed.
