# A restarted feed went back to an outdated site

**Found by** a model testing the feed.

**How it showed.** Beside a lone station that had missed a revision, an added sensor's records were lost, and a sound gauge alarmed.

**Cause.** The feed kept its revisions on disk, but never took them up again. Lines of unknown sensors were deleted.

**Fix.** It takes them up as a gateway does, and lends them to the station. A line of an unknown sensor is held.

**Cost.** A logger with a column that may be a sensor's fills the spool until `ignore` lists it.

**Test.** `test_a_feed_that_starts_beside_a_lone_station_takes_up_the_revisions_that_it_has_kept`, `test_an_unknown_sensor_s_records_wait_for_the_revision_that_adds_it`.

**Attempts that failed.** None.
