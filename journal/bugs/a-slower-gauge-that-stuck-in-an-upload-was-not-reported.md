# A slower gauge that stuck in an upload was not reported

**Found by** a model testing the feed. It is open.

**How it showed.** Two loggers uploaded their day together, one with a record for each round and one with a record every five minutes. A gauge of the second had stuck for ten hours, and no `stuck` alarm rose. It does if that logger uploads alone.

**Cause.** Only [a backlog's own gauges wait](a-gauge-that-stuck-in-a-backlog-was-not-reported.md) with their reports, and `Rounds._backlog` takes those from the backlog's first and last round. The slower gauge has a reading in neither. So its last ten minutes count first, and all its earlier readings are passed over. By the code, learning skips them too.

**Why it is open.** The spool does not record which gauges have unjudged readings. Loading all of a backlog's rounds would tell, but a live overload would wait for that. Making all gauges wait has failed before. A fix should keep that fact for each gauge, through a restart too. None has been tried.

**Test.** `test_a_slower_gauge_that_stuck_in_an_upload_is_reported`, which must fail with both loggers.
