# A bug in filing values ended the station

**Found by** a model reading the six loops that follow the log.

**How it showed.** An exception in filing `values.sqlite`, in looking for uncompared sensors or in learning the rounds' times ended the whole station, and so
its pages. All three stations read the same log, so one record could end them all. The archive, the exceedances and the fetching only tried again.

**Cause.** Each had its own loop, with its own list of the errors that it survives.

**Fix and cost.** All six take their steps in `follow_log`. The source is no shorter, as the loops were small. The six bookmarks stay apart, since each counts
something else, and lies in another file.

**Test.** `test_a_station_outlives_a_bug_in_following_its_log_and_tries_again`.
