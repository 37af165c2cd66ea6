# One slow clock got a lone station's verdicts saved as `refused`

**Found by** a model testing the stations.

**How it showed.** Station c was cut off from the others, and its clock was 20 s slow. The gateways stood still for 27 s, and later reached
only c. Of its 30 verdicts, 19 were late, and the rest were dated 20 s early.

**Cause.** Of two clocks that showed different gaps, the shorter gap counted. The early times then looked like those of rounds whose numbers were given twice.

**Fix and cost.** A station notes how far the true time is ahead of its monotonic clock. Of two gaps, the one that fits that counts. A clock that shows no
gap still goes first, as a pause makes both of a station's own clocks late. For that reason a report that is read just after a pause is not timed by the
monotonic clock. The first fix lacked that, and dated a round late by the pause (`test_a_pause_does_not_make_the_first_round_after_a_standstill_late`).

A station that restarts during the standstill has no such lead. So a leader tells each real gateway its last saved round and that round's time, and the gateway
repeats them in its reports. The clock that goes on evenly from there counts. That is about 20 bytes in each report and reply, and none on the air.

A gateway that restarts again forgets this. What is left of the bug then is [the case that no station can tell](missed-rounds-and-clocks-set-back.md).

**Test.** `test_the_monotonic_clock_decides_between_two_that_show_different_gaps`, `test_one_slow_clock_makes_no_verdict_late_after_a_standstill`.

**Attempts that failed.** None. Taking the later of two clocks was weighed: it dates rounds in the future when one is fast.
