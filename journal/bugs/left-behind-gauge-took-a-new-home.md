# A gauge that a revision had left behind took the others' new place for its home

**Found by** seeds 745, 780 and 830 of `RevisedSite`.

**How it showed.** New zeros lowered all gauges but one, which alarmed. It was then damaged by as much, and its alarm cleared. If the zeros were undone instead, it stood.

**Cause.** Only revisions after a first listing counted against the only crowd.

**Fix and cost.** So does one in the 10 verdicts before, if it moved more than k peers or took most away. A gauge that fails in those rounds, and is mended, may need a reset.
On seeds 300 to 599, no more sound gauges end in alarm.

**Test.** `test_a_gauge_that_new_zeros_leave_behind_has_no_home_where_they_put_the_others`, in `tests/alarms/test_many_revisions.py`. No attempt failed.
