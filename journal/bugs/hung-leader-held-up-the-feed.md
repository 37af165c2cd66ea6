# A leader with a hung disk held up the feed's verdicts

**Found by** a model testing the core.

**How it showed.** The other station got no record after the 80th, and paged no crack.

**Cause.** The feed sent only a few batches ahead while any station said that it led.

**Fix.** That holds only while something has been saved within 10 s.

**Cost.** None is known.

**Test.** `test_a_leader_that_saves_nothing_holds_up_no_verdict_for_long`.

**Attempts that failed.** None.
