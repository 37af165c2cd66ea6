# The log skipped to the numbers of a stand-in that a pair had superseded

**Found by** a model testing the stations.

**How it showed.** Station c was cut off, and judged 20 rounds. The gateway restarted beside the pair, who gave four of those numbers anew. It then went back to c,
which moved it on to its own numbers. At the heal the rounds between were saved as `refused`, though they never took place.

**Cause.** Station c knew nothing of the pair's rounds.

**Fix and cost.** The gateway repeats [the last saved round](slow-clock-made-verdicts-late.md) to c. If its clock is behind c's pending rounds, c holds its report back until
the replica node has weighed that round by the rule of a heal. Pending rounds beyond it are then late, and c goes on by the gateway's clock. Unsaved alarms are worked out again.

**Still open** if the gateway restarts on its way back to c. Then c's disk and all that it hears are the same as if no pair had saved a round.
It must go on from its own numbers, or it would give those twice. Gateways that kept the last saved round on disk could narrow this, at a write for each round. That was not built.

It is also open if another gateway stayed with c, and c [has a verdict on a later moment](overtaken-station-withdrew-later-verdicts.md).
If the links are back within two rounds, up to two such verdicts are late instead. `test_so_is_what_it_judged_with_another_gateway_just_after_the_pair_s_last_round` is expected to fail for that.

A lone station also skips to a [kept round](second-survivor-reused-numbers.md) whose number was given anew, if a fast clock has dated it after the log's end.
So may one from just after the clocks were set back. `test_a_kept_round_whose_number_was_given_anew_makes_up_no_rounds` is expected to fail for the fast clock.

**Test.** `test_it_skips_no_number_for_that`, a known issue for the restart, and `test_pending_rounds_raise_alarms_under_numbers_that_were_withdrawn`.

**Attempts that failed.** None.

**Closed** by [names and numbers](../round-numbers.md). A restarted gateway is on a new clock, and a change of clock adds no round.
