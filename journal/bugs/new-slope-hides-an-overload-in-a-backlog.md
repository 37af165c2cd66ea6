# A new slope hides an overload in a backlog (open)

**Found by** a model testing the feed's revisions.

**How it showed.** A fast logger's overload from before a new `per_kelvin` was neither saved nor paged. It took temperatures that vary by 10 K within a round, and a slope of 40. 0.5.0 paged it.

**Cause.** By reading only: a round's records are ranked by the latest slope, and not by that of their own revision.

**Fix and cost.** None yet. The change that brought it stays, as the old rule saved false peaks after any new zero.

**Test.** `test_an_overload_in_a_backlog_is_saved_though_its_gauge_has_a_new_slope`.
