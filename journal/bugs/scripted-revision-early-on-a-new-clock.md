# A real gateway that was started afresh played a scripted revision early

**Found by** a model reading [the same fix for hosts](scripted-revision-given-back-early.md). It was shown on the port alone, not on a cluster.

**How it showed.** A gateway knew of a revision from `revisions/50/`, and was put back to round 20 after a heal. It applied that revision at once.

**Cause.** With its clock it forgot the round in which each revision was due, also where a script had set that.

**Fix and cost.** It keeps a script's rounds. There is no cost.

**Test.** `test_a_gateway_that_is_started_afresh_plays_no_scripted_revision_early`. No attempt failed.
