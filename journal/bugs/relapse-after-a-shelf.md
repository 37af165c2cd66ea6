# A second failure paged nobody once the shelf had run out

**Found by** a model testing the paging on running clusters.

**How it showed.** An alarm was shelved for a repair, and the shelf ran out. The hanger failed again, and no `raised` came.

**Cause.** Only a shelf in force counted as an operator's attention, so the alarm looked as if its first page were still unanswered.

**Fix.** The panel records the end of a shelf until the alarm next rises. That serves outliers and limits, and costs one id for each such alarm. A shelf that ran out before the last checkpoint of 0.4.0 is not known.

**Test.** `test_a_second_failure_pages_after_a_shelf_has_run_out`.
