# A mended hanger's old damage can be its home (open)

**Found by** a model testing the fixes 9f3fab6 and e24e335. Both cases came with them: before, the alarm stood.

**How it shows.**

1. A hanger begins slack among the cables, is mended unlisted, falls half way, and goes slack again. Its alarm clears.
2. In one wide crowd, a hanger is mended, fails again two rounds later, and then reads its first, damaged value. Its alarm clears.

**Cause.** By reading: the first looks like a sound cable that has left its crowd, and the second like a passing load.

**Why the fixes stay.** Without 9f3fab6, alarms of hangers that began sound cleared wrongly in 7 of 23 random sites with near crowds. Without
e24e335, a repair paged again and never cleared in 3 of 20. These cases need damage from the start and a repair that no alarm saw.

**Tests.** `test_a_hanger_that_began_slack_among_the_cables_and_was_mended_has_no_home_there` and the next are expected to fail.
No fix was tried. Where two homes are possible, the alarm could stand and ask for a reset.
