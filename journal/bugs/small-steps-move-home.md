# Moves that no round listed took a hanger's home along

**Found by** a model testing the alarms, on a random site whose crowds were 3 d apart. A model reading the rules suspected the other cases.

**How it showed.** Each of these alarms cleared while its damage stood:

- A hanger stepped to beside a near crowd, was raised, and went slack into that crowd.
- One read 3.8 d low within its wide crowd for a round or two, failed, and came back to the low value.
- One lost as much as temperature added, so that its value hardly changed while the deck's readings rose to it.
- A repair overshot by 3.7 d.
- An outage listed a hanger among the deck's readings, 245 rounds after its last saved, sound value.

**Cause.** Each saved value was compared only with the last, without the crowd's move, and replaced it. Home reached 5 d into its crowd from there.
No value outlived 120 rounds.

**Fix and cost.** Each value is held against the sensor's [anchor](old-damage-taken-for-home.md), and the crowds of the anchor's own round, so that
steps add up however slow they are. That file has the cost. A move of under 2 d in all still passes for traffic.

**Tests.** In `tests/alarms/test_proof.py`: `test_a_hanger_that_steps_unlisted_to_beside_a_near_crowd_does_not_clear_in_it`,
`test_a_hanger_that_read_low_before_it_failed_does_not_clear_there`, `test_a_loss_that_temperature_makes_up_for_does_not_move_home`,
`test_an_overshoot_past_home_is_no_repair` and `test_a_value_from_hours_before_shows_that_a_hanger_which_an_outage_lists_is_no_deck_gauge`.

**Attempts that failed.** [Keeping the earlier value through larger leaps](unlisted-leap-moved-home.md) mended six of the tester's seven sites, but not the first case.
