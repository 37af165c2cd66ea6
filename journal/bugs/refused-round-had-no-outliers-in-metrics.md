# A refused round had 0 outliers in the metrics

**Found by** a model testing the clients.

**How it showed.** `oddspan_round_outliers` fell to 0 while a hanger was slack and its logger had stopped.

**Cause.** It counted the round's list, which is empty or short when nothing could be judged.

**Fix.** It is left out unless the round is exact and the channel had enough readings.

**Cost.** None.

**Test.** `test_the_number_of_outliers_is_left_out_where_it_is_not_known`.

**Attempts that failed.** None.
