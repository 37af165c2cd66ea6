# A feed gave up on the log's values while it had no station

**Found by** the model that fixed the feed, by reading.

**How it showed.** If the stations were away for a minute while the feed was asking for a forgotten round, that round's late record was judged alone, or taken for a repeat.

**Cause.** The minute that it grants a station of 0.4.0, which never answers, ran on without any station.

**Fix.** The minute begins anew after a pause in the asking.

**Cost.** None.

**Test.** `test_a_feed_does_not_give_up_on_the_log_s_values_while_it_has_no_station`.
