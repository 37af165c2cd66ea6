# A file that is both rounded and redated can be misplaced

**Found by** a model reading [the rule for rounded files](same-file-taken-for-new.md), and one testing next downloads.

**How it showed.** A download with fewer decimals overlapped the last. Records were played again if its zone was corrected too, and skipped if it had no dates.
A file that was rounded by more than a step, or varied by less, was not known again.

**Cause.** The search for an overlap took only exact values, and other comparisons went by the channel's step.

**Fix and cost.** Both also compare to the last decimal that the two files share. Rounded readings agree by chance more easily. So they count only if 16 cells bear them out, no
record recurs, and at most one round misses narrowly. A search on them never passes over more records than the dates do. A failed search can read the file once more.
Of 5,200 random cases with a known truth, `up` places none worse than db56c4d.

**Still open.** With a corrected `start_time`, an overlap that is longer than the dates say is played again. And readings that hardly vary once rounded leave
nothing to know the file by: a next download can have the same bytes. Such readings, and ones that repeat exactly, can also lose the hours of a corrected `time_zone`.
A numbered file that gets its first `start_time` and other gauge factors at once is played again, which db56c4d did not do. It cannot be told from
[a next download](numbered-download-after-a-log-without-times.md), whose records db56c4d lost, so that rule stays.

**Attempts that failed.** Believing every rounded overlap took next downloads of periodic readings for overlaps, and skipped their records.
Dropping the comparison to half a step lost some slow files that it knows.

**Tests.** `test_an_overlapping_download_with_fewer_decimals_and_a_corrected_zone_plays_each_record_once`, `test_an_overlapping_download_with_fewer_decimals_and_no_dates_plays_each_record_once`
and `test_a_redated_file_is_known_by_decimals_that_are_finer_than_a_step_though_it_has_lost_some`. Marked `known_issue` are
`test_a_numbered_file_that_gets_a_gauge_factor_and_its_first_start_time_plays_no_record_again`,
`test_a_redated_file_that_was_rounded_and_varied_by_less_than_a_step_plays_each_record_once` and `test_a_rounded_overlap_with_a_later_start_time_plays_each_record_once`.

**Closed** by [bookmarks](../bookmarks.md). Such a file is now asked about, and `tests/sim/host/test_joining.py` has the case.
