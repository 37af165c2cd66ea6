# A stale `placed` let a cumulative download start unchecked

**Found by** a model reading the code.

**How it showed.** In a test only. `placed` named a first download's dates. After a second one was placed by hand, a cumulative download
had those dates again, and the stations let it start at the second one's `first_round`.

**Cause.** `placed` vouched for a file's dates at any place.

**Fix.** It names the round too, so it lapses when `first_round` changes. This costs nothing.

**Test.** `test_no_host_starts_where_it_would_skip_or_repeat_records`.
