# Tests and promises that were eased in 0.3.0

A model compared the tests, checkers and guarantees of aa77a72 with those of 91df9bd, and ran the old forms. Four of them failed.
It also found faults that this journal admitted and the README left out. This page says what became of each.
[An earlier review](bugs/eased-tests.md) did the same for the mesh.

## What was eased

| commit | what it did | now |
|---|---|---|
| 5522cc3 | A short round had to cover 99.9%, not be `complete` | Put back as `test_a_short_round_serves_a_mesh_that_fits_it`. Two cases failed, of which only one had been marked, so the easing had hidden a regression. Both became known issues |
| 087ad89 | A long repair no longer had to leave the round `partial`, and moved to Limits | Put back as `test_a_repair_that_outlasts_a_round_of_two_passes_leaves_it_exact`, a known issue. Another test pins `incomplete` for that very round, and must change with [the fix](bugs/waiting-for-one-gateway.md) |
| 41bf571 | Deleted a marked test of equal outages | Put back unchanged as `test_equal_outages_around_a_download_of_one_record_are_gaps`. It passes, as [the report infers no interval](false-comfort.md) |
| f869771 | Alarms that an outage raised could clear "or stand" | The promise to clear has ended, as only a person ends an outlier's alarm. `test_sound_gauges_that_an_outage_lists_can_be_reset_once_it_is_over` allows one outcome |
| 226637a | The checker only bounded outlier alarms, and took the product's `reason` as an excuse | It works them out exactly again, and reads no `reason`: `tests/promises/test_alarm_rules.py` |
| f07d06c, 3baf95f | More repeated deliveries were excused than the manual allows | The general pardon after an unsaved delivery has gone: `test_a_station_that_cannot_save_may_repeat_only_what_was_accepted_after_its_log_ends` |
| 3f0f1f6 | The live check went from 60 sensors to 300 | Stays. It is about a lost disk. That a small mesh passes 20% of raw is a known issue: `test_a_star_stays_under_a_fifth_of_raw` |
| ad0641b | A restore's fault lasts 4 s longer, so its dear rounds are not judged | Stays. The promise of 20% is for steady state, and those rounds are the mesh's return. No test bounds their cost |
| c1ac7b4 | A timely refusal needs a host and every station up, and a revision's ten rounds need the mesh's depth unchanged | Both stay narrower, and the guarantees say so. The wider promises have no test |
| 85321a2, 4df619c | A cut record and 999 went to Limits | A cut record is left out: `test_a_record_that_is_cut_anywhere_gives_no_wrong_value`. A wrong number with the bytes of a sound one stays a limit, which a channel's `range` narrows |
| c1ac7b4, e4debdd, 31a7ed7, 9da2a4b | Under Limits: alarms that stand, and creep that clears damage | Both went with the latch: nothing clears by itself |
| | Deliveries dropped after a restore | `test_one_fast_clock_before_a_restore_costs_a_receiver_that_goes_by_numbers_nothing`. Two wrong clocks stay a limit |
| | A pending verdict lost with its page | Stays a limit. The fault bound is for saved rounds |
| 017ace8 | The check of copies was off where a station had two machines | It counts the paused machine's disk, and is on everywhere |

The review found cause for the changes of 2c54d62, 2c93204, 6b3fe9e, 247cf37, cfee190, 62deb0f and 42b99f2, and they were not reopened.
Those of 46dcfd6, 802b837 and cf4553a had been put back before the release.

Two clauses of the known issues had no test. The life that was 1.8 times too long [is mended](battery-projection.md#erring-on-the-short-side).
The short lives with fades and with 40 channels rest on measurements alone.

## What the README left out

| fault | now |
|---|---|
| A round was served after 31.5 s | [Traced and fixed](bugs/deadline-went-by-lagging-hosts.md): `test_a_round_in_doubt_ends_on_time_though_the_hosts_lag_by_seconds` |
| `verify` still found damage at the end of seed 1702 | `test_damaged_rows_are_repaired_in_place_and_kept` shows that rows which nobody reads are mended. That run was not repeated, so its own damage is still not shown to have been |
| Misspelt names lost readings behind a note | Fixed: `test_a_misspelt_name_in_the_next_download_is_refused_by_up` |
| The example gateway took a delayed line for new, and refused a logger that never pauses | A line now carries its time: `test_the_example_dates_a_line_by_its_own_time`. One without a time is treated as before, and the manual says so |
| A station that is rebuilding its alarms passes over verdicts under a borrowed revision | Fixed: `test_a_station_whose_alarms_are_behind_pages_verdicts_under_a_borrowed_revision` |
| A power cut before a gateway's write cost a verdict | It is at worst late: `test_a_lone_station_loses_no_verdict_on_a_backup_or_if_the_gateway_has_lost_its_folder` |
| A kill between two renames mixed two runs | Fixed: `test_a_kill_between_any_two_renames_leaves_the_files_of_only_one_run` |
| The planned mesh lost a sixth of a dense site | Played again, it lost 576 to 666 of 1,000 in every round from 36 on. It became a known issue: `test_a_dense_mesh_with_uneven_links_loses_no_round_one_sensor_in_a_hundred` |
