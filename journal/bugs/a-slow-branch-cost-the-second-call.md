# A slow branch cost the second call, or its own readings

**Found by** a model that killed aggregators between two passes of `hot`.

**How it showed.** After a late standing pass the gateway awaited a lost branch until the deadline. If it did call again, a branch that had missed the first call was left out though it answered,
or came back and raised doubts that no time was left to settle.

**Cause.** Patience that left no room for a second call became all of the round. The second call held only the new query, and the gateway kept only the sum of all who answered.

**Fix.** Patience ends while a further pass fits. That pass repeats the query which a branch may have missed. The gateway also sums the sensors that the query was made for, and tells both Answers, so the stations can take the one that decides.

**Cost.** Such a second call is about 55 slots longer.

**Tests.** `test_a_branch_that_misses_the_first_call_and_answers_the_second_is_counted` and `test_the_sensors_that_a_query_was_made_for_have_a_sum_of_their_own_though_more_answer`.

**What failed.** [A wider margin](../time-for-the-verdict.md#what-lost) for the second call.
