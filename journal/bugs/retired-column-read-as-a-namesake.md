# A retired sensor's column was read as its namesake's

**Found by** a model testing the clients.

**How it showed.** A site had `P1` and `P1 (b)`, and retired the latter. Once another revision added a sensor, the column `P1 (b)` was read as `P1` in the unit `b`.
If `P1` had no column, it was judged by the broken gauge's readings. If it had one, the revision was refused. `p1` beside `P1` did the same.

**Cause.** Headings were matched against the sensors in use alone.

**Fix and cost.** A heading that names a retired sensor stands for no sensor that was in use beside it.

**Still open.** A folder without a log has no history, so there `P1 (b)` is read as `P1` if that has no column. The folder is byte for byte
that of a sound site whose logger labels a column, as in `H1 (north)`. A question about every unknown label would refuse those. `ignore` settles it.
The known issue is `test_a_retired_sensor_s_column_is_not_its_namesake_s_in_a_folder_without_a_log`.

**Test.** `test_a_retired_sensor_s_column_is_not_taken_for_its_namesake_s`.

**An attempt that failed.** Keeping every retired name from all sensors would have left one without readings whose spelling was corrected from `p1` to `P1`:
`test_a_sensor_that_is_spelt_anew_keeps_its_column`.
