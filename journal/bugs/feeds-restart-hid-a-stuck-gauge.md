# A feed's restart hid a stuck gauge, and forgot what was being learnt

**Found by** a model testing the feed.

**How it showed.** No `stuck` alarm rose in 400 unchanged readings. A week's learning began anew.

**Cause.** Both were only in memory, and only timely rounds counted for them.

**Fix.** The spool keeps both. Late readings count too, and their verdicts carry the reports.

**Cost.** Each step writes 56 bytes a sensor. A kill can cost a large site the last learning of one step for each 100 learners.

**Test.** `test_a_gauge_that_sticks_is_reported_through_restarts_and_however_late`, `test_what_is_being_learnt_outlasts_a_restart`.

**Attempts that failed.** None.
