# After an upgrade, a `time_zone` that was revised under 0.2.0 makes the file look new (open)

**Found by** a model testing next downloads.

**How it shows.** 0.2.0 plays a file of local times, and `oddspan revise` from a copy of the folder moves `time_zone` by an hour. The site has no `top`, and
an outlier in a tenth of its rounds. After the upgrade `up` refuses, as the folder "has a new readings file", though the file is untouched.
Once the folder is brought up to date, as advised, 120 records are played twice. If the zone moved the other way, 120 are skipped.
A site with `top` can be misplaced too, while its log is shorter than the shift.

**Cause.** 0.2.0 went on dating rounds by the old zone. `outlived` and `place` assume that a round bears its own revision's time, so the file seems to have moved.
Only its readings could show otherwise, and [the log holds too few](same-file-taken-for-new-open.md).

**Test.** `test_a_time_zone_that_was_revised_before_the_upgrade_does_not_make_the_file_new`, in `tests/launch/test_placing.py`, is expected to fail
where outliers are rare. No test has the short log.

**Why it is open.** No fix was tried. A round does not say which zone dated it, so a small fix would be one more guess.

**The fix left to try.** Save a digest of the records that were played. That alone does not help the first start on a log of 0.2.0, which has none.
