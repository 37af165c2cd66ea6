# A new zero was applied to records from before its revision

**Found by** a model testing the feed.

**How it showed.** A logger delivered in batches, and a gauge was replaced between two of them. Its 11 sound readings from before the revision were saved as outliers, and an alarm latched. A feed that was stopped for the works did the same.

**Cause.** A revision's era began with the feed's next round, which is as far behind as the backlog is long. Nothing recorded when a revision was saved.

**Fix.** A station dates each revision, and its era begins with the first round after that time. The time counts as no later than when the feed first heard of it, so a station's fast clock puts nothing off.

**Cost.** A field in the revision's note and on the wire, which 0.4.0 passes over. For a logger whose clock is slow, new baselines and queries take effect that much later.

**Tests.** `test_a_revision_does_not_reach_back_to_records_that_are_yet_to_come`, `test_no_round_names_an_earlier_revision_than_the_one_before`.
