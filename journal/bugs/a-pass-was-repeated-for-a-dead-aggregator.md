# A pass was repeated for a dead aggregator

**Found by** a model that killed aggregators between two passes of `hot`.

**How it showed.** The first call got round the dead node. The gateway then put the same question again, and had no time left for the stations' next.

**Cause.** There were two. An aggregator with long summaries had dropped its own earlier answers, which a receiver beyond its dead parent needs.
Or a late copy of a standing report came during the call, and the gateway took all of the standing pass's sensors to be still there.

**Fix.** An aggregator makes its earlier answers anew from its children's, when they are needed. The gateway drops a report of an earlier pass that brings no new cluster.

**Cost.** None was measured. An aggregator holds less, and computes less in a usual round.

**Tests.** `test_an_aggregator_with_long_summaries_gives_all_its_answers_to_a_receiver_beyond_its_parent` and `test_a_late_copy_of_a_standing_report_does_not_pass_for_an_answer`.
