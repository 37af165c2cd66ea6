# A sensor that was planned for as dead stayed out until the next shift

**Open.** The cause is shown. A fix was tried, and has not landed.

**Found by** a model that ran the fault simulation on fresh seeds after [the redesign](../lasting-losses.md). Another model traced it.

**How it showed.** On seed 3022 with three revisions, sensor 95 was missing in all but three of the rounds from 167 to 215. The last fault was before round 66. The seed had passed before the redesign.

**Cause.** `Shifts._plan` gives no seat to a sensor that has been missing for 12 rounds, unless it lies in a missing region or on its rim.
It assumes that any other can come back by its fallback. But the links of sensor 95 are estimated at 6, 81 and 226 tries, and its fallback has the first as its only way.
It was missing when the schedule of round 102 was made, though its receipt had come in round 94. Without a seat it is heard only now and then.
One such sensor is too few for `_leaves_many_out` to ask for another schedule, so none was made in the rest of the run.
Forcing this one sensor into that one schedule gives it a seat, and the seed passes.

The mistake is older than the redesign. The earlier rule, applied to the same inputs, also drops the sensor from the schedules of rounds 26, 71 and 102.
The earlier code left it without a seat from round 26 too, and passed as its schedule of round 92 gave it one. Which of the redesign's changes moved the schedules was not traced.

**The fix that was tried.** Every sensor keeps a seat. The missing are still doubtful, so they serve only those that have no other way. `_may_be_cut_off` can then go.

```diff
-        alive = (
-            ~doubtful
-            | lately
-            | probed
-            | self.resurveyed
-            | _may_be_cut_off(graph, doubtful & ~lately, self.tries)
-        )
+        alive = np.ones(graph.size, bool)
```

With it seed 3022 passes, and seed 3101 still fails. In `tests/mesh/firmware`, `test_cut_off.py`, `test_deaths.py`, `test_thrift.py` and `test_planner.py` pass, but for
`test_a_branch_that_is_lost_for_a_round_keeps_its_part_of_the_next_trunk`, whose last line asserts the very rule that is removed. No other tests were run.

**Cost.** Not measured. Each dead sensor is then named in every summary, and its parent awaits it, so `decay` must be scored before this lands.

**Test.** Seed 3022 of `test_every_sensor_is_steadily_back_after_revisions_or_lasting_faults`, which is expected to fail.

**What failed.** Keeping seats only for sensors with poor links to those that are heard (`sound - lost < 1 / 2` in `_may_be_cut_off`).
Sensor 95 came back, but 61, 90 and 117 were then often out until the end. Sensor 61, the one that was followed, had no seat.
