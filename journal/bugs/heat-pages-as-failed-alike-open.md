# Heat or a long load pages as members that have failed alike

**Found by** a model reading [the rule for such members](members-that-join-an-alarmed-one.md), which caused it.

**How it shows.** An acknowledged alarm rises again, and says that others may have failed alike, though they are sound. Exact verdicts were played through the rules,
with every page acknowledged at once and a reset every eight hours:

| made-up readings | pages | of this kind |
|---|---|---|
| 240 hangers under sun and lorries, seven days | 45 | 0 |
| 6,000 sensors under lorries, twelve hours | 1,061 | 26 |
| The same with the readings of `drift` | 770 | 20 |

**Cause.** The rule sees only that others have come to the sensor's value. It allowed for the sensor's own move between two listings, but not for its swings in between.

**Fix.** Others that have come by less than 4 d must have come further than the sensor has swung, in the `on_rounds` listings at each end. Of the 46 pages above, 12 remain.

**Cost.** Six of the 240 hangers were made to follow a failed one, at once or over 100 rounds, in 120 trials. All still page. Comparing only a spell's two ends left 2 false pages, but missed real ones.

**What stays open.** If the sensor stands still, sound members that heat brings to it give the same readings as members that creep there as they fail. No rule on the verdicts can tell those apart, and a page too many was preferred.

**Test.** `test_a_gauge_that_traffic_swings_does_not_page_as_failed_alike_when_a_load_lifts_the_others`. `test_heat_that_brings_sound_members_to_an_acknowledged_one_pages_nobody` is expected to fail.
