# A restore hid a second absence behind an old acknowledgement, or behind works

**Found by** a model reading the code, and one testing the operator's tools.

**How it showed.** A backup held an acknowledged `no_reading` alarm. The gauge was mended and died again, and the log went on from the backup. Nobody was paged. Works that had been ended early came back in the same way, and excused their sensors.

**Cause.** [The note of a restore](restore-revived-a-shelf.md) only reached shelves and latched alarms.

**Fix.** An older shared alarm rises again in the next round in which one of its sensors is neither back nor out of service. Before they save that note, the stations end the older works that are under way, by ordinary actions.

**Cost.** Each lasting absence pages once after a restore, and works that go on must be planned again. Works that have yet to begin are kept, so one that was called off in the lost part of the log comes back.

**Attempts that failed.** A model testing the first version found that a refused round raised mended absences, and that an action on an older list covered the new rise. `test_a_restored_absence_rises_only_by_a_verdict_and_no_older_view_covers_that` has both. Reports are rare, so `stuck` and `low_battery` rise without a new one.

**Test.** `test_an_absence_that_was_acknowledged_before_a_restore_pages_once_more` and `test_a_restore_ends_the_older_works_that_are_under_way_and_no_others`.
