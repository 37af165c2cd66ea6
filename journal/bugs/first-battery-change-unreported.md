# A battery that was changed in the first rounds was not reported

**Found by** `test_a_neighbour_of_the_gateway_with_a_new_battery_takes_the_shifts`.

**How it showed.** The planner took that sensor to be as worn as the others.

**Cause.** A sensor knows a new battery by a charge that is less than in its last turn. Before its first turn it had none to compare with.

**Fix.** It then compares with the charge that its meter read in the first round.

**Still open.** A model testing the mesh found that this helps only if the turn follows soon, as a new battery has given more than that within a few rounds.
`test_batteries_that_are_changed_long_before_their_first_turns_are_reported` shows it.

**Cost.** None.

**Test.** The one above.
