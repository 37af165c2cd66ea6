# With two late loggers, lasting damage raised no alarm

**Found by** a model testing the paging.

**How it showed.** 25 late verdicts listed a hanger at ten times the threshold, and nothing paged.

**Cause.** A run of late verdicts began anew whenever a tick went back, and two loggers' ticks alternate.

**Fix.** Rounds and late verdicts share [one count](../late-alarms.md).

**Test.** `test_two_late_loggers_whose_verdicts_alternate_hide_no_damage`.
