# A new spool gave the rounds of a gap the old zero

**Found by** the feed's seeded trials.

**How it showed.** A zero was revised amid a gap in the log's rounds, as after a long stop or where an overload had passed over a backlog. The feed then lost its folder. Late records from after the revision were judged under the old zero.

**Cause.** A new spool let each revision begin with the first round that the log has under it.

**Fix and cost.** Amid a gap, a revision begins by the time at which it was saved, as it did for the spool that was lost. That costs nothing.
A restored log can also begin with such a gap, and its backlog then got the newest zero. The earliest revision that its late verdicts name is now the first.

**Test.** `test_a_new_spool_gives_the_rounds_of_a_gap_the_zeros_of_their_own_times` and `test_a_new_spool_keeps_the_zeros_from_before_a_restored_log_s_first_round`.
