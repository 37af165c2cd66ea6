# A new slope hid an overload in a backlog

**Found by** a model testing the feed's revisions.

**How it showed.** A fast logger's overload from before a new `per_kelvin` was neither saved nor paged. It took temperatures that vary by 10 K within a round, and a slope of 40. 0.5.0 paged it.

**Cause.** A round keeps each sensor's lowest and highest further record. They were ranked by the latest slope, but judged by that of their own revision.

**Fix and cost.** Each record is ranked by the slope of the revision that it goes by. Records that were read before a site's first round still keep their ranking if a revision then changes the slope for all of them.

**Test.** `test_an_overload_in_a_backlog_is_saved_though_its_gauge_has_a_new_slope`.
