# Projected life halved for half an hour, and can still be overstated

**Found by.** A model using the page in a browser; the overstating, a model reading the project's records.

**How it showed.** On `faults`, restarted at round 82, the least life went from 7.0 years to 3.7 at 288 metered rounds,
and back 32 rounds later. A repeat went from 10.2 to 8.9. On `field` with 1,500 sensors it fell to 0.65 of the true
life.

**Cause.** After three shifts a sensor is taken to spend no less than in its second cheapest stretch. There were then
only four stretches, and the newest rounds were in none. So a relay that had worked two shifts in a row counted as never
relieved.

**Fix.** The cheapest stretch counts until there are seven, and the newest counts once it is half full. On six recorded
runs of 2,880 rounds the dips are gone, and the highest ratio is unchanged. The overstating stays open: `field` reads
1.35 times its life in the first 100 rounds. Margins of 3 and 4 deviations brought that only to 1.28 and 1.23, and took
the bridge from 0.61 of its life to 0.55 and 0.50.

No rule that goes by a relay's share of the shifts can pass both tests of this. One wants a relay that has worked two shifts in eight taken at nearly its own mean. The other
wants one that has worked two in three taken at less than that. No further rule was tried. The figure of 1.8 with 24,000 sensors holds a day's projection against the meters of
596 rounds, about one rotation, so it does not show that a day's life was overstated.

**Test.** `tests/protocol/test_life.py`, where the overstating is an expected failure.
