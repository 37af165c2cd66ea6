# A round's second late verdict raised nothing

**Found by** a model testing the paging.

**How it showed.** A strike beyond `high_high` was saved, and raised no alarm, as another logger's record of that round had been late
too.

**Cause.** A second verdict on one tick was taken for a repeat.

**Fix.** Rounds and late verdicts share [one count](../late-alarms.md). Each verdict adds the sensors that are new.

**Test.** `test_a_second_late_verdict_on_one_tick_raises_the_strike_that_it_adds`.
