# Heat or a long load pages as members that have failed alike

**Found by** a model reading [the rule for such members](members-that-join-an-alarmed-one.md), which caused it.

**How it shows.** An acknowledged alarm rises again, and says that others may have failed alike, though they are sound. Exact verdicts were played through the rules,
with every page acknowledged at once and a reset every eight hours:

| made-up readings | pages | of this kind |
|---|---|---|
| 240 hangers under sun and lorries, seven days | 45 | 0 |
| 6,000 sensors under lorries, twelve hours | 1,061 | 26 |
| The same with the readings of `drift` | 770 | 20 |

**Cause.** The rule sees only that others have come to the sensor's value. Sound members that heat brings there give the same readings as members that creep there as they fail.
So no rule on the verdicts can drop all of the first pages and keep the second. A page too many was preferred.

**Test.** `test_heat_that_brings_sound_members_to_an_acknowledged_one_pages_nobody` is expected to fail.
