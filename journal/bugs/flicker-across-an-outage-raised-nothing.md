# An overload that flickered across an outage's end raised nothing

**Found by** a model reading the project's own stated limits.

**How it showed.** Each side was counted apart.

**Cause.** Only unbroken streaks were joined.

**Fix.** Rounds and late verdicts share [one count](../late-alarms.md).

**Test.** `test_an_overload_that_flickers_across_the_end_of_an_outage_raises_its_alarm`.
