# One old plan had every cluster asked again

**Found by** a model that read bad rounds of rough sites hop by hop.

**How it showed.** A round began with a pass for the whole mesh, and the verdict's own call came too late.

**Cause.** Unless all clusters had answered one plan, the gateway wanted its newest, which none might have yet.

**Fix.** It answers the plan that most clusters hold, and asks only the others.

**Cost.** None was measured.

**Test.** `test_a_cluster_with_an_old_plan_does_not_have_all_others_asked_for_the_newest`.

**What is left.** The pass for that cluster still comes before the verdict's call, and is not much shorter.
