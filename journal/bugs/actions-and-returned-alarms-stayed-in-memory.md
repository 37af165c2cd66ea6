# Actions, returned alarms and a busy alarm's events stayed in memory for ever

**Found by.** A model reading the code. The events were found by playing 3,000 outliers that keep moving.

**How it showed.** The index grew with every action, and with every alarm that cleared unacknowledged. Each checkpoint in the log held all those alarms too.
An alarm that stands kept all its events, and those outliers make 1,000 a round.

**Cause.** Only whole, closed alarms went to the files of [old alarms](../old-alarms.md).

**Fix.** The same files now take returned alarms, actions, and the events that a busy alarm can spare. The judge forgets a returned alarm after a week, and finds it as it finds a closed one.

**Cost.** The index is made anew after the upgrade. Four bytes of each action stay, so that a new key opens no file. Works stay in memory.

**Tests.** `test_old_actions_do_not_make_a_stations_index_grow`, `test_cleared_alarms_that_nobody_acknowledges_do_not_make_a_stations_index_grow`,
`test_outliers_that_keep_moving_do_not_make_a_stations_index_grow` and `test_returned_alarms_old_actions_and_spilled_events_read_the_same_from_files`.
