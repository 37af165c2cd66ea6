# A load lets a cascade clear its alarms

**Found by** a model testing the stations.

**How it shows.** All hangers have fallen by 10 d to an alarmed one. A load of 2.5 d on all then leaves in two steps, or lasts for `off_rounds`, and the alarm clears.
A hanger that is listed because a load passes it by, and then snaps, clears at the cascade itself.
So does one that stays near where a load had put all, if that load was there from the log's start or for over 90 rounds.

**Cause.** `Home.overrun` sums the gauge's leaps, also those that its crowd shares, and any 2 d end the doubt. `Home.deserted` never ends.
`Origins.vacated` takes so long a load for the crowd's own place.

**Test.** `test_no_load_clears_them_however_it_leaves`, and one case each of `test_so_does_one_that_felt_little_of_the_load_unless_it_snapped_under_it` and `test_a_hanger_that_stays_where_a_load_put_it_awaits_no_crowd`, in `tests/alarms/test_cascade.py`, are expected to fail.

**Attempts that failed.** None was made. Shared leaps cannot just be left out, as a repair of all hangers at once is one.
Left to try: require the leaps to undo the move of home, and end `deserted` at a leap. Both would keep [more sound gauges](sound-gauge-taken-for-a-cascade.md) in alarm.

**Closed** by [the latch](../latched-alarms.md). No rule guesses a sensor's home any more: an unlisted alarm stays active, shows its values, and awaits a reset.
