# A restore lost the feed's late verdicts on earlier rounds

**Found by** a model testing restores.

**How it showed.** The manual admitted it, and also that very late records were judged only among themselves.

**Cause.** Only rounds after the log's end were judged again, and the spool forgets old values.

**Fix.** The feed compares every round with the log. For a round that it has forgotten, it asks a station for the saved values.

**Cost.** Values that `save_values` left out are not asked for.

**Test.** `test_a_restore_brings_back_the_late_verdicts_on_rounds_that_it_kept`, `test_records_that_come_after_their_round_s_values_are_forgotten_are_judged_among_the_log_s`.

**Attempts that failed.** None.
