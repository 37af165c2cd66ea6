# A replaced station ran on after a promotion

**Found by** a test of promotion on real processes, which failed only when the former stations had saved beyond the copy.

**How it showed.** The former station did not end with the message about `replace-station`. It ran on as a stranger.

**Cause.** The new check for rounds beyond an accepted loss came first, so the station believed nothing of the disks, and never learned that its own was replaced.

**Fix and cost.** A disk that is outdated is told that instead. It costs nothing.

**Test.** `test_a_former_station_that_saved_beyond_the_promoted_backup_is_told_that_it_was_replaced`.
