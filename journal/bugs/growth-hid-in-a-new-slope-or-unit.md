# Growth that came with a new `per_kelvin` or unit was lost

**Found by** a model reading the project's own stated limits.

**How it showed.** The worse reading became the new starting point.

**Cause.** Any move across such a revision was put down to it.

**Fix.** A new slope excuses only what 80 °C could give. Across units, the distance in thresholds must not have doubled.

**Cost.** A revision that changes the unit and makes the threshold much stricter raises its alarms again.

**Test.** `test_growth_in_the_round_of_a_new_slope_or_unit_is_not_lost`.
