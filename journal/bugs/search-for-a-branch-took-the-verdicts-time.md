# The search for a lost branch took the verdict's time

**Found by** a model tracing lost verdicts on links that fade.

**How it showed.** The far end of a deck was cut off in rounds whose verdicts needed a call. Of 20 such rounds, 18 had no exact verdict or lost another arm.

**Cause.** The gateway made a pass to look for the branch whenever one more pass would fit after it. Under fades each takes longer, so the verdict's call left too late, with no time for a fade of its own.

**Fix.** Under fades, the gateway searches only if both passes would fit at twice their length. On a deep mesh that means never.

**What failed.** Never searching under fades cured the deck, but lost readings on a shallow mesh that has the time: all three cases of `test_reports_that_a_long_fade_holds_up_are_still_counted` failed.
Waiting for the stations' word before the search did nothing, as in lockstep they say none while a gateway mends.

**What is left.** The gateway still awaits a lost branch until the downlink. And on a deep mesh, a branch that is lost between two passes can cost the verdict. Both need another timetable.

**Test.** `test_under_fades_the_search_for_a_lost_branch_leaves_the_verdicts_call_its_time`.
