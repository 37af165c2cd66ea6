# Short rounds that came early turned time back

**Found by.** A model testing the stations.

**How it showed.** With 2 s rounds, quick restarts of a gateway or a fast crystal made saved times go back by a second
or two.

**Cause.** Rounds stay evenly spaced until they are 2 s ahead, and the whole error was then taken back in one round.

**Fix.** A round is dated after the one before, unless the log is ahead by over a round and 10 s. The next rounds make
up the rest.

**Test.** `test_short_rounds_that_come_early_never_turn_time_back` in `tests/log/test_calendar.py`.
