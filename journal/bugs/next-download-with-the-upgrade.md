# A next download that comes with the upgrade loses records, if the processes are started by hand

**Found by** the model that fixed [the same loss at later starts](next-download-skipped-without-up.md).

**How it showed.** The first start after an upgrade from 0.2.0 was on a next download, and not by `up`. As many records as the log had rounds were skipped, in silence.

**Cause.** Stations know a next download by the last file's specimen, and 0.2.0 saved none.

**Fix.** Without one, they ask whether the file gives the log's last round its time, to half an interval, in any zone that a revision has had. If not, and
the log ends before the file or exactly at one of its records, the hosts wait, and the status names `first_round`. In any other disagreement they log a warning.

**A regression, mended.** A model testing that fix found plain upgrades held, with advice that lost hours: 0.2.0 had ignored a revised `start_time`, or a heading's zone.
Now no host is held for a revised `start_time` that rounds were judged under, nor for a file that begins before the log by a `start_time` or `time_zone`.
Another model found the same hold after a revised `date_order`, or a `time_zone` beside a `start_time`. Those and `time_format` now count alike.
After any such revision, a next download at the upgrade gets only the warning.

**Cost.** The same file is held too if its `start_time` was corrected, or if it is dated after the clock that dated the log. The status gives `placed` for that.
The advice goes by dates alone, so it is off by any error in the last download's. Of 5,200 random cases with a known truth, against db56c4d:

| cases that | db56c4d | the first fix | now |
|---|---|---|---|
| skip records | 2,973 | 927 | 870 |
| skip or repeat them, or are held without need | 3,729 | 1,731 | 2,017 |
| were right, and are held | | 222 | 157 |
| were wrong, and skip more | | 102 | 0 |
| were wrong, and repeat more | | 83 | 83 |

In the last three rows, the dates were always corrected at the same start as the upgrade. In the 157, the advised `first_round` repeats records, and `placed` is right.

**Still open.** If a clock dated the log's end, or nothing did, or an overlap has its records at other moments, no host is held.
Nor is one on a download that begins before the log and has either setting. That is the price of the mending: 351 cases that the first fix placed rightly repeat records
again, as in db56c4d, now with a warning.

**Tests.** `test_the_upgrade_stops_no_host_for_a_start_time_that_rounds_were_judged_under`, `test_nor_for_another_revised_setting_that_moves_the_dates`,
`test_dates_that_may_be_corrected_with_the_upgrade_pass_over_no_more_than_the_log_has`,
`test_no_host_starts_on_a_next_download_that_came_with_the_upgrade` and `test_the_upgrade_stops_no_host_on_a_log_that_its_file_or_a_clock_has_dated`.
`test_no_host_starts_on_a_next_download_though_a_clock_has_dated_the_log_of_0_2_0` is marked `known_issue`.

**Attempts that failed.** Stopping the hosts on every disagreement with the log's times and outliers gave [false stops, with advice that did harm](next-download-skipped-without-up.md).
A round of 0.2.0 does not say whether a file, an earlier zone or a clock dated it.

**Closed** by [bookmarks](../bookmarks.md). Such a file is now asked about, and `tests/sim/host/test_joining.py` has the case.
