# `up` misses the overlap of an undated download from a fast logger

**Found by** a model testing next downloads.

**How it shows.** A logger writes every 10 s, rounds last 30 s, and its elapsed times have no `start_time`. The next download overlaps the last, but begins a record
off its grid, as two in three do. `up` passes over as many rounds as the log has, with a note: 20 of 30 new ones were lost.

**Cause.** The specimen and the search see only the record that each round takes, so the two files share no cell.

**Attempts.** None, for lack of time. A fix must read the file again at each phase of the grid.

**Test.** The second case of `test_an_undated_overlap_of_a_logger_that_is_faster_than_the_rounds_skips_no_round` is marked `known_issue`.

**Closed** by [bookmarks](../bookmarks.md). Such a file is now asked about, and `tests/sim/host/test_joining.py` has the case.
