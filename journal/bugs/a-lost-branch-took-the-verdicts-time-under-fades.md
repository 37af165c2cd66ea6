# Under fades, the wait for a lost branch took the verdict's time

**Found by** a model that read bad rounds of rough sites hop by hop.

**How it showed.** A round that lacked a branch and needed a call had no exact verdict in 7 of the 10 traced rounds that waited to the end.

**Cause.** The gateway awaited the branch until the downlink, as it could not know that a call would be needed. By then the escorts' watches were over, and one fade ended the call.

**Fix.** A station judges a mending gateway's Answer at once. If it does not decide, the station sends an Ask with the same queries. The gateway then stops waiting 2.5 s after the fallback, unless it lacks two thirds of its sensors.

**Cost.** A branch that would have come in the next 4 s is left out of a round that needs a call. A gateway of 0.5.0 takes that Ask as any other, and stops waiting at once.

**Tests.** `test_under_fades_a_verdict_that_needs_a_call_awaits_no_branch_beyond_the_escorts_watches` and `test_a_mending_gateway_is_told_at_once_whether_what_it_has_needs_a_pass`.
