# The end of a thin strip stays out after its faults (open)

**Found by.** The soak, on one of 596 fresh seeds.

**How it showed.** Seed 930349 has a strip of 147 sensors with about three neighbours each, two gateways, 15% loss and a wrong survey.
Nine sensors at one end are still out 150 rounds after the last fault. At 6544b954 it was 18. No verdict is wrong.

**Cause.** Not traced.

**Fix.** None yet.

**Cost.** None.

**Test.** `test_the_end_of_a_thin_strip_with_a_wrong_survey_is_whole_again` is a known issue.

**Attempts that failed.** None has been made.
