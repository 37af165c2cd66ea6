# One partial round put a healthy crowd in alarm

**Found by** a model testing the alarms.

**How it showed.** A slack hanger was hidden among the deck's readings, and the deck was unreached for a round. 157 deck
gauges then alarmed for good.

**Cause.** An unproved listing was taken to show that only outliers could lie near it, and each accused sensor accused
others.

**Fix and cost.** A sensor is accused only if it was heard in that listing, which shows that it has moved, and the
outlier has stayed ever since. It needs its own value in each round of the delay, and accuses nobody.

**Test.** `test_an_outage_of_the_crowd_that_hides_a_hanger_raises_nothing` in `tests/alarms/test_proof.py`.

**Attempts that failed.** At first the outlier only had to be at its old place. Seed 1122 of the property test brought
it back there by temperature, with its crowd.
