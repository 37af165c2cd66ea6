# One slow clock got a lone station's verdicts saved as `refused`

**Found by** a model testing the stations.

**How it showed.** Station c was cut off from the others, and its clock was 20 s slow. The gateways stood still for 27 s, and later reached
only c. Of its 30 verdicts, 19 were late, and the rest were dated 20 s early.

**Cause.** Of two clocks that showed different gaps, the shorter gap counted. The early times then looked like those of rounds whose numbers were given twice.

**Fix and cost.** A station notes how far the true time is ahead of its monotonic clock. Of two gaps, the one that fits that counts. A clock that shows no
gap still goes first, as a pause makes both of a station's own clocks late. For that reason a report that is read just after a pause is not timed by the
monotonic clock. The first fix lacked that, and dated a round late by the pause (`test_a_pause_does_not_make_the_first_round_after_a_standstill_late`).

**Open.** A station that restarts during the standstill has two clocks that disagree, and nothing to decide between them. Taking the later would
date rounds in the future when a clock is fast. A clock that is slow by just the standstill's length, within 2 s, also wins. The verdicts could still be saved if
each record named the slot clock that numbered it. That needs a new field on the port and in pending rounds, and was not built.

**Test.** `test_the_monotonic_clock_decides_between_two_that_show_different_gaps`, and `test_one_slow_clock_makes_no_verdict_late_after_a_standstill`, whose
restart is the known issue.
