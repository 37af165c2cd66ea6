# A slack hanger that was put back while there was no threshold never alarmed

**Found by** a model testing the stations.

**How it showed.** It was retired in alarm, hidden among the deck. The threshold returned 15 rounds after it did.

**Cause.** With no threshold, each of its values counted as being at home.

**Fix and cost.** It is judged only once its channel has a threshold. Until then it holds a place on the watch list.
A mended one [can then alarm](mended-and-put-back-beside-a-new-crowd.md), as it can where the threshold was never taken out.

**Test.** `test_one_that_is_put_back_without_a_threshold_is_judged_once_there_is_one`, in `tests/alarms/test_many_revisions.py`. No attempt failed.
