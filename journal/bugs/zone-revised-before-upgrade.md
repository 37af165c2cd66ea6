# After an upgrade, a `time_zone` that was revised under 0.2.0 made the file look new

**Found by** a model testing next downloads.

**How it showed.** 0.2.0 played a file of local times, and `oddspan revise` moved `time_zone` by an hour. The site had no `top`, and
an outlier in a tenth of its rounds. After the upgrade `up` refused, as the folder "has a new readings file", though the file was untouched.
Once the folder was brought up to date, as advised, 120 records were played twice, or skipped if the zone had moved the other way.

**Cause.** 0.2.0 went on dating rounds by the old zone. `up` assumed that a round bears its own revision's time, so the file seemed to have moved.

**Fix.** A log of 0.2.0 has no [specimen](same-file-taken-for-new.md). There, a file stays in its place if its own times give the last round its time
in any revision's zone, and the log's outliers do not contradict it. That needs no outlier at all.

**Cost.** That first start may read the file once for each zone.

**Test.** `test_a_time_zone_that_was_revised_before_the_upgrade_does_not_make_the_file_new`, also with a log that is shorter than the shift. No attempt failed.
