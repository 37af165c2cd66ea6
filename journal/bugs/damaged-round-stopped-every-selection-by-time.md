# One damaged round could stop every selection by time

**Found by** a model reading the journal.

**How it showed.** If the times of its neighbours went back, a station could not answer for any period.

**Cause.** [The search](selection-by-time-missed-rounds.md) could not place the round, and a station did not use the times that its index had seen.

**Fix.** A station learns each 1,024 rounds' earliest and latest time from its index, as `export` does for a folder. The index also keeps the times of the two rounds beside each step back, so every other round does lie between its neighbours. Only a round that was damaged before the index saw it has no known time, and a period then gets 503 until the repair.

**Cost.** One small question to the index in each round.

**Test.** `test_a_round_that_is_damaged_where_time_went_back_stops_no_period`.

**Attempts that failed.** None.
