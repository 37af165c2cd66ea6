# One damaged round could stop every selection by time

**Found by** a model reading the journal.

**How it showed.** If the times of its neighbours went back, a station could not answer for any period.

**Cause.** [The search](selection-by-time-missed-rounds.md) could not place the round, and a station did not use the times that its index had seen.

**Fix.** A station learns each 1,024 rounds' earliest and latest time from its index, as `export` does for a folder. A period within those bounds still gets 503 until the round is repaired. That is the true answer, as nothing else holds the round's time.

**Cost.** None.

**Test.** `test_a_round_that_is_damaged_where_time_went_back_stops_no_period_beyond_its_block`.

**Attempts that failed.** None.
