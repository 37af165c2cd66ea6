# A sensor that browned out on the trunk drained its parent

**Found by** `test_sensors_that_brown_out_again_and_again_do_not_drain_their_neighbours`, once other changes had put such a sensor on the first measured trunk.

**How it showed.** Its parent drew up to 4,219 µC a round, where three years allow 2,283. Four of six seeds failed.

**Causes.** Both rules knew only unbroken absences.

1. The next schedule had no such sensor on its trunk. But it waited for receipts from those that browned out, as none was ever missing for eight rounds. After 44 rounds a census replaced it.
2. The parent offered its final call for a quarter of each round in which the child was absent, as that was seldom three rounds running.

**Fix.** No schedule waits for a sensor that lapses often. A parent offers calls only briefly to an absent child that is often absent.

**Cost.** Such a sensor may use the fallback until its route comes, and can miss a call in a round in which it has not reported.

**Test.** The one above.

**What failed.** Ending the shift as soon as a sensor of the trunk proved flaky changed nothing, as the next schedule was already on its way.
