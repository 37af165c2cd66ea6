# A repeated line moved autumn's first hour

**Found by** a model testing the feed as its users would.

**How it showed.** One line stood twice in the first of the two hours. The rest of that hour was dated an hour late.

**Cause.** An equal time counted as a step back, as it is for an hourly logger.

**Fix.** It does not if the logger's step before was shorter: under an hour for the same line, and under five minutes for another.

**Test.** `test_a_time_that_stands_twice_in_autumn_s_first_hour_moves_no_later_line`.
