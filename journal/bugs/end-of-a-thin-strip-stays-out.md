# The end of a thin strip stays out after its faults (open)

**Found by.** The soak, on one of 596 fresh seeds.

**How it showed.** Seed 930349 has a strip of 147 sensors with about three neighbours each, two gateways, 15% loss and a wrong survey.
Nine sensors at one end were still out 150 rounds after the last fault. No verdict was wrong.

**Cause.** The other mesh was so slow that each verdict came near the round's end. By then this gateway had stopped waiting, so that it could send its last call.
It read the Finish in the next round, and dropped it as stale. Without a mandate, a gateway cannot know whether it has a deputy, and so sends nothing to its sensors.
From round 84 on it sent no hail, route or mend.

**Test.** `test_the_end_of_a_thin_strip_with_a_wrong_survey_is_whole_again` is a known issue.

**An attempt that was not kept.** A gateway without a recent mandate acted on the last round's Finish, less its plan. The seed was then whole 63 rounds after its last fault.
But that rule also acts in the slow first rounds on a wrong survey, where nothing is stuck. One of the 40 seeds of
`test_a_gateways_outage_on_a_wrong_survey_costs_its_neighbours_under_one_sensor_in_a_hundred` then lost 64 sensors in a round. The next thing to try is to wait for eight late Finishes running.
