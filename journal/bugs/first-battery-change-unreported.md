# A battery that was changed in the first rounds was not reported

**Found by** `test_a_neighbour_of_the_gateway_with_a_new_battery_takes_the_shifts`. A model testing the mesh found that the first fix fell short.

**How it showed.** The planner took that sensor to be as worn as the others.

**Cause.** A sensor knew a new battery by a charge that was less than in its last turn. Before its first turn it had none to compare with.

**Fix.** It compares its charge spent in every round.

**Still open.** In rounds 0 and 1, the old battery has given so little that the new one can pass it within the round. After 40 changes in round 1 among 400 sensors, 30 reported, where 4 had before.

**Cost.** Up to twelve reports for each such change. Runs without a changed battery are as they were.

**Tests.** The one above, and `test_batteries_that_are_changed_long_before_their_first_turns_are_reported`, whose case for round 0 is expected to fail.

**Attempts that failed.** Comparing in the first turn with the charge that the meter had read in the first round. Most new batteries had given more than that by then.
