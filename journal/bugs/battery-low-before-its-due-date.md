# A battery turned low before its due date

**Found by** playing `test_no_battery_of_a_played_mesh_turns_low_before_its_due_date` on other seeds. On one of six, two batteries turned low one and three rounds before their dates, which lay about 310 rounds from the start.

**Cause.** The test changes no battery, so the hardest workers run out from about round 240. The two sensors had spent 330 µC a round, and spent about 2,700 once their neighbours were dying.
Their dates allowed for the hardest work that anyone had done in a whole mesh, which was 1,022 µC.

**Check.** On the same six seeds, with no battery allowed to run out, 235 turned low, and each did so at least four rounds after its date.

**Decision.** The forecast is as it was, and the manual states the limit. A date that allowed for dead neighbours would be many times too early for every mesh whose batteries are changed when they are due.

**Test.** `test_due_dates_hold_while_no_neighbour_is_left_to_run_out`.
