# The end of a thin strip stayed out after its faults

**Found by.** The soak, on one of 596 fresh seeds.

**How it showed.** Seed 930349 has a strip of 147 sensors with about three neighbours each, two gateways, 15% loss and a wrong survey.
Nine sensors at one end were still out 150 rounds after the last fault. No verdict was wrong.

**Cause.** The other mesh was so slow that each verdict came near the round's end. By then this gateway had stopped waiting, so that it could send its last call.
It read the Finish in the next round, and dropped it as stale. Without a mandate, a gateway cannot know whether it has a deputy, and so sends nothing to its sensors.
From round 84 on it sent no hail, route or mend.

**Fix.** A gateway that has gone eight rounds without a Finish in time acts on the last round's Finish. It leaves out that one's plan, which may be for an earlier revision.
It does so only in every other round, as a late mandate could else offer it a deposit that it has just adopted.

**Cost.** Such a gateway learns of a deputy a round or two later than others would. Runs with one gateway are as they were, and so are those in which none misses eight Finishes running.

**Tests.** `test_gateways_whose_every_finish_comes_late_seek_their_missing_and_change_shift`, which failed on all three of its seeds,
and `test_the_end_of_a_thin_strip_with_a_wrong_survey_is_whole_again`.

**An attempt that was not kept.** Without that wait, the rule also acted in the slow first rounds on a wrong survey. One of 40 seeds of a test of a gateway's outage then lost 64 sensors in a round.
