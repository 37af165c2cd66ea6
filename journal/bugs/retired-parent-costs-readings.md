# A retired parent costs its children readings until the next schedule

**Open.**

**Found by** a model that moved the revision of `test_two_revisions_lose_no_sensor_at_the_far_end_of_a_deep_mesh` to other rounds.

**How it shows.** About ten sensors at the far end of 75 hops are missing in many of the next rounds.

**Cause.** The retired sensor is the parent of seven, which are also each other's backups. They are left with three sweeps of the fallback for all those hops.
They share their first ways, and collide there in sweep after sweep. The trunk above waits for the retired sensor until the fallback is over, so what it has taken stays at the next break.
That test passes as its revision comes before the schedule with that parent is announced. Any change that quickens the downlink can make it fail.

**What failed.** Giving those children new ways in the backups, as for the orphans of a dead relay. The losses went on.

**Test.** `test_a_retired_parent_costs_its_children_no_reading_in_a_deep_mesh`, which is expected to fail.
