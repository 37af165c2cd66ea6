# One old plan had every cluster asked again

**Found by** a model that read bad rounds of rough sites hop by hop.

**How it showed.** A round began with a pass for the whole mesh, and the verdict's own call came too late.

**Cause.** Unless all clusters had answered one plan, the gateway wanted its newest, which none might have yet.

**It is open.** [Answering the plan that most clusters hold](../patches/answer-the-commonest-plan.patch) was tried, and taken back. When a relay died between the passes of round 0, the next round then lacked
329 of 700 sensors in all 13 draws, against none of 12 before. Why was not traced.

**Test.** `test_a_cluster_with_an_old_plan_does_not_have_all_others_asked_for_the_newest`.
