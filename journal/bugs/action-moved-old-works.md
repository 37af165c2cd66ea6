# After the upgrade, any action undid the works of 0.2.0 and prolonged its shelves

**Found by.** A model testing the upgrade.

**How it showed.** The readings had hourly elapsed times and no `start_time`. After one pin, active works were `planned` again, and
a shelf that was to end in round 29 was still on in round 59.

**Cause.** Such rounds have no time of their own, and are shown `round_seconds` apart. Version 0.2.0 counted shelves and works by the
readings' interval from round 0. The first new action replaced that step, so their clock went back by nearly the log's whole age.

**Fix.** That action moves the open shelves and works to the new clock, so they keep their rounds.

**Cost.** Their shown ends change once, to the times of those rounds. Their events stay. The derived file is worked out again once.

**Test.** `test_a_later_action_leaves_the_last_releases_shelves_and_works_their_rounds`.

**Attempts that failed.** None. Going on from the old clock's last time was rejected, as new works would then not go by the rounds'
shown times. Without the readings, [these actions still differ](old-actions-need-the-readings-open.md).
