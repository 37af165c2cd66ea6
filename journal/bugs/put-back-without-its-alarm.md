# A slack hanger lost its alarm by being retired and put back

**Found by** a model reading the rules.

**How it showed.** A hanger was hidden among the deck's readings. One revision retired it, which ended its alarm, and another put it back. No alarm followed.

**Cause.** Nothing was kept of a retired sensor, and no verdict lists a reading inside a crowd.

**Fix and cost.** A sensor that is retired in alarm is remembered, with its anchor. If it comes back with the `zero` that it had, its value is fetched, and
it gets a new alarm unless it is back at home. One that was mended meanwhile, and has no known home, needs a reset.

**Tests.** `test_a_slack_hanger_that_is_retired_and_put_back_alarms_again` and those beside it, in `tests/alarms/test_proof.py`.

**Attempts that failed.** The first fix judged the sensor once, at its first value. A model testing it lost the alarm by a lorry in the next round, by a short listing,
by a second retirement, by a home that was in question, and by retiring it under 0.2.0. It is now remembered until it is back or in alarm, by the rules of both versions.
