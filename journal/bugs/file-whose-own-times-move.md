# A file whose own times move is played again, or loses its first hours

**Found by** two models testing next downloads.

**How it shows.** Local times are imported without a zone, and played. Then `--time-zone` is given, as `import-toa5` advises.

- West of UTC, if less of the file was played than the offset, `up` plays it again from its first record.
- East of UTC, if the zone first comes with a next download that does not overlap the last, `up` passes over as many hours as the offset, with a note.

An afternoon's file with [a column of AM and PM](am-pm-column-was-not-read.md) is played again too, at the upgrade. db56c4d played it once but 12 hours early, which is worse.

**Cause.** The importer writes the offset into each time, so no setting changes. `up` takes the file's dates and the log's for those of one clock.

**Attempts that failed.** Letting equal readings outweigh a file's later dates skipped whole next downloads of periodic readings, in random cases with a known truth.
Nothing was tried for the east, for lack of time. Playing a file whole wherever the log has other readings at its dates would repeat every overlap that has new gauge factors.

**Meanwhile.** The importer's note says to name a new data folder if records have been played.

**Tests.** `test_a_file_that_is_exported_again_with_a_western_offset_plays_no_record_again` and `test_a_next_download_that_is_the_first_with_an_eastern_offset_skips_no_record`.
The second case of each is marked `known_issue`.

**Closed** by [bookmarks](../bookmarks.md). Such a file is now asked about, and `tests/sim/host/test_joining.py` has the case.
