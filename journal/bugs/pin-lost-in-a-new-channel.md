# Watched sensors lost values after a revision or a restart

**Found by** a model testing the alarms, and by the promise check.

**How it showed.** A pinned sensor that a revision moved to another channel had no value in any of the next 55 rounds. Single
values were lost beside other revisions, and for a pin that was saved just before every station was killed.

**Cause.** The watcher compared only sets of sensors, so a watch that was filed under the old lane counted as held. And a value
came only if the standing plan asked for it, which a new plan or a new leader's did not yet.

**Fix and cost.** The list goes out again if a sensor is on the wrong lane. A decided round that lacks a value which is due
asks its gateway for it. That costs one pass in such a round, and none in a steady one.

**Test.** `test_watched_sensors_that_a_revision_moves_lose_no_value` and
`test_a_new_leader_asks_for_a_pin_that_the_mesh_never_heard_of` in `tests/station/test_watcher.py`.

**Attempts that failed.** None.
