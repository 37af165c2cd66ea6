# The alarm checker read no values

**Found by** the promise check.

**How it showed.** It failed right alarms of 25 sensors on `steady`, and could not have seen a broken hanger's alarm clear.
`upkeep` also failed because its stalling follower never caught up.

**Cause.** It worked out alarms from the verdicts alone.

**Fix and cost.** The verdicts still settle what they can. Beyond that it takes the stations' events as claims, and grants each
only if the site's readings bear it out. Those are bounds, not a second copy of the rules, so it passes a clearing up to 2.5 d
from the sensor's crowd. Followers drop their habits once the record ends. A mended sensor's alarm may now stand in `upkeep`, if
it says that its home is unknown.

**Test.** `test_the_checker_grants_the_stations_alarms_only_what_the_values_bear_out` in `tests/promises/test_checker.py`.

**Attempts that failed.** Temperature was first taken from all of a channel's sensors. Three broken ones of 40 then excused any move.
