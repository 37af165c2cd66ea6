# A backlog was judged by parts of two revisions

**Found by** a model testing the fixes of the feed.

**How it showed.** A revision gave all gauges zeros, moved the limits and added a sensor, and a sound backlog raised alarms. A retired sensor was `unreached` in a backlog. And a revision between the stop of 0.4.0 and the upgrade still reached back.

**Cause.** Since [a backlog goes by its own time's revision](new-zero-reached-back-into-a-feeds-backlog.md), old zeros met new limits and a new sensor's zero, and the old roster awaited records that are no longer read. A spool of 0.4.0 began the latest era at once.

**An attempt that failed.** A round that needed the new roster took the new baselines too, if most of the channel had been given some. That was a guess, and gave old readings new zeros.

**Fix.** [No verdict mixes two revisions](../feed-revisions.md). A spool of 0.4.0 that is behind a revision first reads the log.

**Cost.** In the last case the feed waits for a leader of this release.

**Tests.** `test_an_added_sensor_brings_no_new_limit_on_earlier_readings`, `test_an_added_sensor_is_not_compared_across_its_channel_s_new_zeros`, `test_a_backlog_does_not_call_a_retired_sensor_unreached`, `test_a_revision_does_not_reach_back_in_a_spool_that_never_knew_any`.
