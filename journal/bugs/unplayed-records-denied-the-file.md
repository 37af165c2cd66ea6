# Records that were never played made `up` take a file for another

**Found by** a model testing [the specimen](same-file-taken-for-new.md), which caused it.

**How it showed.** The zone was corrected, and records that the log had not reached were mended, or moved as that zone closed the hour's gap of spring. `up` played records again.

**Cause.** The specimen covers the whole file, and most of it lay beyond the log's end.

**Fix and cost.** A file is the same if it bears out the part that was played, for `up` and for the stations. There is no cost.

**Tests.** `test_a_file_whose_unplayed_records_were_mended_is_no_next_download`, `test_mending_records_that_were_never_played_does_not_make_it_another_file` and `test_a_zone_that_closes_a_gap_which_is_yet_to_come_plays_no_record_again`. No attempt failed.
