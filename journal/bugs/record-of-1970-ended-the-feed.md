# One record of 1970 ended the feed at every start

**Found by** a model testing the feed.

**How it showed.** The feed ended with `OverflowError`, and judged no later record.

**Cause.** The record's nearest round lay before 1970, and a tick cannot be negative.

**Fix.** A time before September 2001 is from a clock that has not been set, and its line is held.

**Cost.** Older records cannot be fed. A backtest reads them.

**Test.** `test_a_record_from_an_unset_clock_is_held_and_shifts_no_round`.

**Attempts that failed.** None.
